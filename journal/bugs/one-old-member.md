# One member on an old folder overwrote a recovered controller

**Found by** an independent tester of the controller, on ee73f9b.

**How it showed.** After `recover` on five empty folders, one member was started on an earlier folder of its own. It was elected, and the other four exited or took its snapshot. With two sites missing, a cell failed over a second time from its old record, and a deposit was lost.

**Cause.** A booting member compared its own log with the others' by term, though they were of unrelated histories, and then took their vouch for it.

**Fix.** A member that joins ignores its disk. When most restart, the seed is the log that continues the most others, and is doubted. [Histories](../histories.md) has the options and the cost.

**Tests.** `TestOneOldFolderOverwritesNothing`; the drill `one-old-member`, which on ee73f9b loses a hold and the records of 256 cells.
