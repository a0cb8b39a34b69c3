# A feed whose last cut was gone kept lost rows, or stopped needlessly

**Found by** an independent tester of the operator's tools, on 3211a523.

## A first pass that failed

**How it showed.** A first pass gave three deposits, and ended on a full disk. A force lost them, and the cut expired. The feed then ran on in silence, with a balance of 3,100 where the cluster had 100.

**Cause.** Gaps are found from the cursor's marks, and it has none until a pass has ended.

**Fix.** Such a feed exits with 1 if its cut is gone, as one of a table with deletes did.

**Cost.** It does so with no force too. Its copy must be emptied, but every row would have come again in any case.

**Test.** `TestFeedWhoseFirstPassFailedKeepsNoLostRowOnceItsCutHasExpired` fails without the fix.

## A move by the manual

**How it showed.** A busy cluster's archive was moved, and the feed exited with 1 at the new URL.

**Cause.** The feed had followed the old place past the last sync. Its cut was not in the copy, and the stores had trimmed the log since.

**Options.** The feed could go on if each cell's epoch and generation were as in its cursor. But folders that go back together with the archive can repeat both, and the feed would then keep undone rows.

**Fix.** The manual stops feeds before the last sync. They wait for that pass. The tester's script, with that order, passes.
