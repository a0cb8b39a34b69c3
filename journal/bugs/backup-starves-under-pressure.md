# On busy stores the backup fell ever further behind

**Found by** an independent tester of stores under strain, on 7952cbfe.

**How it showed.** Five stores shared a core with four busy neighbours. No request failed, and the backup lacked 51 s. After an overload it lacked 153 s.

**Cause.** Before each read of a cell's log, the uploader had the cell's worker confirm that the entries were applied. A worker runs one such task in a round, so a bundle took at least one round for each home.
Once a bundle took over 2 s, every cell looked as if it had stopped marking cuts. Each was then asked for a standstill, which cost another round and a flush of its state.

| Option | Verdict |
|---|---|
| Read the cells at once | Their tasks still run one in a round |
| Run all of a worker's tasks in each round | A refill's steps are tasks too, and callers would wait for them |
| **Ask the worker nothing** | Chosen. One task has just given every cell's applied mark, and the engine reads only from a log that has that mark |

A standstill is now asked for only where the copy has applied nothing beyond its head. So a bundle takes three rounds, however many cells it has.

**Cost.** None. In the tester's case the backup now lacks 2 s at most.

**Test:** `TestTheBackupReadsALogWhileItsWorkerIsBusy`. It replaces an expected failure that put the worker's delay into a model of the store, where no change to the store could remove it.
