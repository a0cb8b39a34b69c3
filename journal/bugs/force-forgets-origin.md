# In a restored cluster, a cell that was forced open empty could send no transfer

**Found by** an independent tester of the operator's tools. A cell of a restored cluster lost its three disks, and was forced open empty. None of its new transfers arrived: all 400 were returned. An id that an old epoch had used would have been taken as credited, and its money lost.
A tester of forces then beat the first fix with a power cut, four empty disks and the fifth store down.

**Cause.** A message is named by its log mark plus the cell's origin, which a restore sets so that names go on rising. The origin was only in the cell's state. A force to a state from before the restore lost it, while other cells still had the old names.

**Fix.**

- Homes, and the copies of a stuck cell, report their origin's epoch. A restore gives all cells the same one.
- Each member keeps the highest that it has heard, in a file, and passes it on in its gossip and with all its records. A maximum needs no agreement, so one member's folder or one store's is enough.
- The marker of a forced plan stores it as the least for that cell, so it commits with the force or not at all. Every force in a restored cluster does so, since the next may go back to a state with the true origin, which must then not be lower.
- Members may all be on folders from before the restore. So a leader that has heard no home since it started refuses a force until every store has told or has been retired. It names the store.

| Option | Verdict |
|---|---|
| Put the origin in the forced record, or in the members' log | Simplest, but a member of ee73f9b stops at a command that it cannot read |
| Have a restore leap past the archive's epochs, and need no origin | Removes the cause, but not from clusters that are restored already, so all of the above would stay. Members on old folders and four empty disks forget a leap too. |
| Take an origin from the clock | A wrong clock would bring the bug to clusters that were never restored |
| Have a receiver turn away names that are too low | It cannot tell one from the repeat of an old message without keeping every message, and each application would have to do it |
| Raise the origin once a store that knows it returns | Leaves the names that were given meanwhile |
| Members pass on only what stores report at present | The first fix. It forgot at a restart of the members. |
| Only refuse, and keep nothing | A store that is up on an empty disk by mistake, and gets its own back later, would lose money |

The first guess was that the members could keep nothing without a new wire version, because their log's layouts are fixed. Only what needs agreement has to be in the log.

**Origins that differ.** A restore by ee73f9b gave each cell its own. A member keeps the highest, the forced cell's among them, however far ahead that is. For a cell that had lost all its copies before the upgrade, a force passes the others' by a 64th and 2^20 more. The first margin was 2^20 alone, until a reader noticed that ee73f9b leapt each cell by itself to the clock's microseconds, so that a second between two cells was enough. A 64th of those is 325 days. Doubling would pass more, but could overflow after a dozen restores.

**What no design covers.** If every member's folder and every store that is not retired has lost all trace of the restore, the cluster is as a new one, and a disk that is brought back after a force is foreign to it. A store of ee73f9b ignores what it is told, so a force belongs after the upgrade.

**Cost.** Two bytes in each report, and one in each gossip and list of records, one more read as a home starts, and one sync at each member after a restore. A stuck copy reads what it has not applied of its log, 256 KiB at a time. A force waits for an absent store only if no cell has served since the leader started.

**Tests:** `TestMarksGoOnRisingThroughAForceWhenNoStoreThatIsUpWasRestored`, `TestMarksGoOnRisingThroughForcesToBeforeARestoreAndBack`, `TestACopyOfAStuckCellTellsItsOrigin`, `TestTheOriginOutlastsItsStoreAndAllButOneMembersFolder`, `TestTheOriginIsKeptWholeOrNotAtAll` and the trace `force_origin`. The simulator restores no archive.

## Two more ways to miss it

An independent tester of the fix put the members on folders from before the restore, and four stores on empty disks. The force was accepted, and none of 300 new transfers arrived.

**The origin was only in the log.** A stuck copy read its applied state, and a crash soon after the restore comes before that is flushed. It now reads the rest of its log too, even across a gap, and reports that it is `Seeking` until it has.

| Option | Verdict |
|---|---|
| Read the log in one go | A tail may hold a gigabyte, and the store's other cells would wait |
| Send no report until it is read | The members would take the store for one with no copy, and force without it |
| Flush the state at a restore | Leaves the moment before the flush, and a copy that is only a tail |
| Wait for a log that cannot be read | The operator would have to retire a store with other cells' data. Any one of its cells tells the same origin, so that copy is passed over. |

**The origin was an earlier restore's.** Any origin other than zero ended the doubt. Now only a home does, or the word of every store.

The case was hard to rebuild. Three tries passed on the old code: the archive's cluster must have leapt more often than the new one, the surviving store must hold only spares, and all must die at once, since one failover flushes a state.
With those, d8ab982 credited 0 of 8 new transfers, and the fix 8 of 8.

**Tests:** `TestACopyOfAStuckCellTellsAnOriginThatIsOnlyInItsLog`, `TestACopySaysThatItSeeksItsOriginUntilItHasReadALongLog`, `TestAForceWaitsForACopyThatStillSeeksItsOrigin`, `TestAForceWaitsForAnAbsentStoreThoughTheMembersKnowAnEarlierOrigin` and `TestAForcePassesAnOriginThatLeaptDaysAfterTheOthers`.
