# A leader with a slow clock passed a short or dead backup

**Found by** an independent tester of the core, who gave one process a wrong clock. ee73f9b has the cause too.

| The clock | Result |
|---|---|
| The leader's, 3 s slow | `backup stop` took no last cut, and did not warn. None of three acknowledged deposits was in the archive |
| The leader's, an hour slow | With the archive gone for 40 s, `backup status` exited with 0, and called its cut 0.0 s old |
| One store's, an hour slow | A sound backup was called stale |

**Cause.** A cut's age was the leader's wall clock less the homes'. `stop`, `start`, the alert and the list of cells that are behind all rest on it.

| Option | Verdict |
|---|---|
| Have `stop` wait for a cut of a higher number | Mends one command, and not the alert |
| Take the greater of the ages by both clocks | A fast leader or a slow store would still raise the alert, and `start` would wait for ever |
| **Age a cut from its announcement, by the member's monotonic clock** | Chosen. A home marks a cut only after it was announced, so that bounds what it lacks |

Followers note the announcements too, so a new leader knows them. Only a cut from before a member's start is aged by wall clocks, and never as younger than the first announcement that the member heard.

**Cost.** A member keeps at most 4,096 times. Ages are longer by the announcement's trip.

**Test:** `TestACutsAgeDoesNotRestOnWallClocks`. In the tester's cases all three deposits are now archived, and the dead backup exits with 1.
