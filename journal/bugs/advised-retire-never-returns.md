# The `store retire` that `status` advised before `recover` never returned

**Found by** an independent tester of the operator's tools, by following each remedy after random changes and faults.

**How it showed.** With the members on old folders and a store gone, the command printed "Moving 192 cells" and waited without end, while 42 cells took no write.

**Cause.** It listed moves from the old records. No cell can move before `recover`, which is the operator's next step.

**Options.** Counting such cells as moved would have a drain claim to be done.

**Fix.** While records are lost, a retirement lists no moves, as on empty folders. Any other command that meets such a cell ends with an error that gives the remedy.

**Cost.** None.

**Tests.** `TestOnlyARecoveryWaitsForACellWhoseRecordIsLost`.
