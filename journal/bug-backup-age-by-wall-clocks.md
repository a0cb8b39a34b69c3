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
| Age a cut from its announcement alone, by the member's monotonic clock (c7a4116) | A tester of that fix had `stop` take an old cut for its last with every clock right, in two ways. A frozen follower dated old announcements as it read them, and members that had all restarted used a number again |
| **Take the greater of that and the age by wall clocks** | Chosen. It is never less than ee73f9b's |

## Still open

A slow store or a fast leader still makes a sound backup look stale (`TestACutsAgeDoesNotRestOnWallClocks`, expected to fail). A slow leader **and** one of the two cases above would still pass an old cut.
Both need a number that the present leader has announced above all that any home has marked. That was not built.

**Cost.** A member keeps at most 4,096 times. Ages are longer by the announcement's trip.

**Tests:** `TestASlowLeadersClockMakesNoCutLookFresh` and `TestAnAnnouncementThatIsHeardLateMakesNoCutLookFresh`. In the first tester's cases all three deposits are now archived, and the dead backup exits with 1.
