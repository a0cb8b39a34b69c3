# The check of the archive deposed each leader that began it

**Found by** an independent tester of the clients. It came with [the leader's check](backup-unrestorable-cuts.md), and was never released.

**How it showed.** With 2 million users, an archive of 800 MB and members of one thread, there was a new leader every two seconds from the first cut on, with no load and no fault. `backup start` did not return, and no check ever ended.

**Cause.** Each tenure starts an audit and a survey, and each of those hashed eight or more objects of 4 MiB at once. On one thread the member's loop and its connections queued behind them all, until its followers gave it up.
The next leader began again, and the old one's audit ran on, since only the survey ended with its tenure.

| Option | Verdict |
|---|---|
| Read one object at a time | On slow storage [the check falls behind](backup-check-falls-behind.md) |
| Do not audit at an election | The first audit would still depose its leader, and never end |
| One queue for all reading | The next cut would wait behind the audit's objects, up to two for each store |
| **Wait for many at once, but work on one at a time, and then rest for as long** | Built, in `archive/pace.go`. The next cut has one such queue, and all other reading shares a second |

The first three were weighed by argument. All of a tenure's reading now ends with it. The two changes were not measured apart.

In the tester's script, with all nodes on three cores:

| | Before | After |
|---|---|---|
| New leaders in the 30 s after the first cut | 14 | 0 |
| The audit and the survey | Never ended | About 11 s |
| New leaders in the 7 s after the leader was killed, three times | Not run | 1 each time, as with no backup |

When the killed member came back there was one more each time with no backup, and one or two with it. That difference was not explained.

**Cost.** Each queue has half of one thread at most, whatever the member has. So `backup start` can take longer on a large member, and the rest between audits grows with their length. [A later change](../backup-reading.md) gave large members more.

**Tests:** `TestPacedReadsWaitTogetherAndWorkInTurnWithRests`, `TestAReadThatIsGivenUpLeavesItsTurnAndBlamesNoObject` and `TestALeadersReadingEndsWithItsTenure`, on simulated time. None runs real members on an archive of that size.
