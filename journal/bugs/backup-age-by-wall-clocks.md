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
| Age a cut from its announcement alone, by the member's monotonic clock (c7a4116) | A tester of that fix had `stop` take an old cut for its last with every clock right, in two ways. A frozen follower dated old announcements as it read them, and members that had all restarted used a number again |
| Take the greater of that and the age by wall clocks (209361b) | Either fault beside a slow leader still lost writes, and a slow store still raised the alert |
| Wait for a number that the leader announced after the command began | It cannot know that no home has marked that number, without asking them all after that moment |
| Have the command ask each home for its last mark | A closed cell gives no answer, and it mends no alert |
| Have each leader's numbers leap | Two leaders can leap from the same end of the archive |
| **The homes vouch for their heads** | Built |

The third to fifth were weighed by argument.

**Fix.** Each order carries a probe: a reading of the member's monotonic clock, with a random name for that run of the clock. A store repeats the probes that it had heard before it read its log, and says which heads have all
that their cells had acknowledged. Any cut above such a head's last mark holds the cell's writes from before the probe, whoever announced it and whenever the answer comes. A cut's age is the time since the earliest of its cells' probes.
Each member sends its own, so a follower takes no one's word. `stop` and `start` read that clock once, and wait for a cut whose probes are all later. They compare no durations.

Two cases were found by reading. A home that has restarted may not yet have applied what it acknowledged, so only a process that could give a standstill vouches. A log that has begun again shows no mark, so it vouches for nothing until it has one.

**What no probe can date** is a cut from before the member's run, or one from stores of ee73f9b. Its age is by wall clocks, and no less than the time for which the member has known it as the newest. That lasts until the
first new cut, about 2 s after a restart. `stop` and `start` never take such a cut.

**On real processes,** built with a `time.Now` that has an offset, twice each. The members' clocks were 2 minutes slow. The archive was away for 8 s, all members were killed, three deposits were made, and `stop` was run as they returned.

| | d8ab982 | With probes |
|---|---|---|
| Deposits in the archive | 0 of 3, with no warning | 3 of 3 |
| With one store 2 minutes slow instead (once): the age, and `stop` | 121 s, and it gave up | 1.7 to 2.7 s, and it took 2.3 s |

**Cost.** An answer trails its cut by a round, so ages are about 1 s longer, and `stop` and `start` take that much more. A cell is called behind after 4 s, not 3. `stop` now waits on while cuts come, up to 30 s.
Orders and reports gain fields at their ends, some 30 and 150 bytes. A store makes one more call to each worker in a round. A member keeps at most 128 answers for a cell.

**Tests:** `TestTheLastCutHoldsEveryEarlierWriteThoughNumbersAreUsedAgain`, `TestACutsAgeDoesNotRestOnWallClocks` and `TestAnAnnouncementThatIsHeardLateMakesNoCutLookFresh` fail on d8ab982. All the drawn histories now check each claim of a leader.

## On very slow storage

An independent tester made every S3 call take 2 s. Cuts then came 11 to 15 s apart, against under 5 s in ee73f9b, which checks nothing before it announces one. Their age reached 30 to 38 s, so the backup showed as stale, and `stop` gave up with its warning: the last 12 s of writes were in no cut.
At 1 s a call the age was 13 to 18 s, and `stop` kept every write. It was left so, since a backup that is stale must be stoppable.
