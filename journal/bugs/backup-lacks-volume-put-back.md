# A backup went on lacking a volume that was put back

**Found by** a tester, who was a model. One object of cold history was missing during `backup start`, and was put back a moment later. Every check passed, but a restore had lost 8 pages of a ledger (2 of 2 runs). One garbled read did the same.

**Cause.** The first damaged read left a stub, which nothing reported. Only the cell's next snapshot tried again, up to six hours later.

| Option | Verdict |
|---|---|
| Take no snapshot until the volume is back | One volume that is gone for good would leave all 256 cells without a backup |
| Take a snapshot every few seconds while there is a stub | Each writes the hot rows, another stub and part of the volume |
| **Count the stubs in the head, and look for their volumes without writing** | Chosen |

**Fix.** `backup start` prints the cells, `backup status` fails, and `status` finds `backup_incomplete`. The home reads the volume again after 5 s, or twenty times as long as its last look took, and takes a snapshot once that works. A damaged read is made twice before it leaves a stub. For a volume that is gone for good, `backup status --accept-loss CELLS` passes.

**What is left.** The cuts from before the volume came back keep their stub. `restore` says so, and does not refuse: such a cell forgets no key, and no earlier cut has the rows.

**Tests:** `TestAVolumeThatIsPutBackReachesTheBackupWithinSeconds`, `TestOneGarbledReadLeavesNoStub`, `TestTheStatusTellsOfStubsUntilACutHasNone`, and on processes `TestACellThatHasLostItsColdHistoryIsRestoredAndPaysNothingTwice`.
