# In a restored cluster, a cell that was forced open empty could send no transfer

**Found by** an independent tester of the operator's tools. A cell of a restored cluster lost its three disks, and was forced open empty. None of its new transfers arrived: all 400 were returned. An id that an old epoch had used would have been taken as credited, and its money lost.

**Cause.** A message is named by its log mark plus the cell's origin, which a restore sets so that names go on rising. The origin was only in the cell's state. A force to a state from before the restore lost it, while other cells still had the old names.

**Fix.** Homes report their origin's epoch, as do the copies of a stuck cell since a tester left no home serving, and members send the highest with the record of a cell that is stuck or being forced. The marker of a forced plan stores it as the least for that cell, so it commits with the force or not at all.
Every force in a restored cluster does so, since the next may go back to a state with the true origin, which must then not be lower. A restore now gives all cells one epoch, so any other cell's is exact.

| Option | Verdict |
|---|---|
| Put the origin in the forced record | Simplest, but a member of ee73f9b stops at a command that it cannot read |
| Have a restore leap past the archive's epochs, and need no origin | Removes the cause, but not from clusters that are restored already, and adds a third way to leap |
| Take an origin from the clock | A wrong clock would bring the bug to clusters that were never restored |
| Refuse such a force | The cell could never open again |

**Still open.** If no store that is up has a restored state of any cell, nobody can tell the origin, as a tester showed with four empty disks and the fifth store down. The members would have to keep it, and their layouts are fixed
within a wire version. Raising it once that store returns would leave the ids that were given meanwhile. `TestMarksGoOnRisingThroughAForceWhenNoStoreThatIsUpWasRestored` is expected to fail.

**Not covered.** Under a restore by ee73f9b each cell has its own origin, and the fix passes the highest of the others by 2^20 or more. That fails for a cell that was so far ahead of all the rest.

**Cost.** A byte in each report, and one more read as a home starts. **Tests:** `TestACopyOfAStuckCellTellsItsOrigin`, `TestMarksGoOnRisingThroughForcesToBeforeARestoreAndBack` and `TestAStuckCellsRecordComesWithTheOtherCellsOrigin`.
