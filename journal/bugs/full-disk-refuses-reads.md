# On full disks, an account with an overdue hold could not be read

**Found by** an independent tester of 4864e4ea, which caused it.

**How it showed.** With 700 holds of 2 s made each second, 12 and 41 of 2,000 accounts gave 503 for as long as two disks were full.

**Cause.** A read first has the account's overdue holds ended, so that no store of 7952cbfe can show them open again. That is a write.

**Options.**

| Option | Verdict |
|---|---|
| Ask for no timers where the answer shows no holds | Built first, and kept. It cured ledgers and statements, and no balance |
| Fire these timers though the disk is full | Each records a later age, by which more holds are overdue. So readers could use up the room that keeps the store alive |
| **Answer from the rows** | Built |

**Fix.** A query returns its result together with `Unfired`, and the home sends that if the timers cannot fire. The hold then reads `open` with no time left, like any that falls due while the disk is full.
No answer is contradicted: whatever calls a hold expired, even a declined write, ends it in the rows. The same holds for a timer that fails, or a cell in dispute.

**Cost.** Such a query is worked out once more.

**Tests.** `TestAQueryThatAwaitsATimerIsAnsweredOnAFullDisk`, whose machine had to be given a result to return; it now also fills the standby's disk, and checks the answers. `TestATimerThatFailsRefusesOnlyWhatCannotDoWithoutIt`, and for the wallet `TestAHoldReadsAsExpiredWhileItsTimerWaitsBehindOthers`.
In the tester's script over four cells, all 2,000 accounts are read.
