# The simulator asked more of a second reading than it promises

Found by `TestRealEngine`, whose seed 500000000081 failed in 6 runs of 20.

**How it showed.** An account was removed from a spare's files. The spare became a standby before it had loaded that table, refused an entry, and read the row again. The checker failed the run, as that reading gave no row and no error.

**Cause.** The checker's. `Reread` reads what an audit does, so it cannot see a wrong file of a table that is not loaded. The copy had refused the entry, was a suspect, and failed its audit, as the design has it.

**First fix** (11a4c2e8). The checker counts that kind among the rows which only an audit shows. It still fails the run unless the audit does show it.

**Second reader.** The same cause was found again independently. The changes to storage that were first suspected play no part: on 7be5cddd the seed passes because it draws other faults. But the first fix was wider than the cause. It excused any value of such a row, and in any copy, so the checker's audit could stand in for one that a home had left out before it checked its own entries.

| The checker, on that seed under load | Failed runs of 60 |
|---|---|
| As it was | 12 |
| As an experiment, hands the wrong reading to the protocol and audits nothing | 0. The case arose in 20, and each time the copy's own audit discarded it 31 ms later |
| With the fix below | 0 |

**Fix.** `awaitsAudit` excuses only the very value that was planted, unproven, in a copy that has saved a doubt. The audit must still show the row.

**Left strict.** A row planted between a home's audit and its second reading would still fail a run, though the home would rightly stand down. No run has shown that.

**Cost.** None to the product.

**Test.** `TestAHotRowLostOnDiskIsLeftToAnAuditOnlyInACopyThatDoubts`.
