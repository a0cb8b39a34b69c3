# On full disks, an account with an overdue hold cannot be read

**Found by** an independent tester of 4864e4ea, which caused it.

**How it showed.** With 700 holds of 2 s made each second, 12 and 41 of 2,000 accounts gave 503 for as long as two disks were full.

**Cause.** A read first has the account's overdue holds ended, so that no store of 7952cbfe can show them open again. That is a write.

**Options.** To answer from the rows while there is no room would show such a hold as open, which nobody has yet seen expired. That has not been built.

**Fix.** In part: ledgers and statements no longer wait for holds. Balances and holds still do.

**Cost.** None.

**Tests.** `TestAHoldReadsAsExpiredWhileItsTimerWaitsBehindOthers` reads a ledger with no write. `TestAQueryThatAwaitsATimerIsAnsweredOnAFullDisk` is expected to fail.
