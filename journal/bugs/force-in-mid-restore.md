# After a force in mid-restore, the rerun opened cells empty

**Found by** an independent tester of forces. A restore was interrupted, a cell was forced onto a spare from before it, and a caller wrote there. The rerun then opened every cell that it had not loaded, and 244 of 600 archived accounts got 404. The loaded cells stayed closed, though it said that they were open.

**Cause.** The restore took a caller's data as proof that no run had ever closed every cell, and so that none had loaded any. A force can undo a cell's closing.

**Fix.** It looks at the evidence itself: if any cell has been loaded, it opens none, and says that a new cluster is needed.

| Option | Verdict |
|---|---|
| Wipe the forced cell and go on | Loses writes that were acknowledged, unasked |
| Refuse a force during a restore | Without a caller's write the rerun finishes, and the force saves loading everything again. The members may also not know of the restore. |

**Test:** `TestRestoresThatAreDisturbed/by_a_force`. **Cost:** none.
