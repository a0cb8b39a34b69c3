# A long refill kept a store's homes from their requests

**Found by** an independent tester of the core, as homes that were slow or closed through a refill. The script was lost, so only the test below repeats it.

**Cause.** One worker borrows each cell whose copy is to be installed, and serves no requests. It gave no cell back while any task was queued, so a cell that had been installed and made a home waited for all the others. A task for all cells, as from the backup, also waited at the end of that queue, and no cell may move meanwhile.

**Fix.** Between two installations the worker runs every quick task, and gives back each cell that has no task of its own. A home's task goes first.

**Cost.** A cell whose task is just arriving may go back and forth once more.

**Test.** `TestALongRefillKeepsNoCellAsideAfterItsOwnTask`.
