# A feed lost rows when its file was cut back to the header

**Found by** an independent tester of the operator's tools.

**How it showed.** The file was copied, the feed stopped, and the file truncated to its first line. 60 of 180 rows were in no copy.

**Cause.** After a clean stop, only a file of no bytes counted as [truncated](feed-rotation-loses-rows.md#a-file-that-goes-as-the-feed-ends). Any other passed for an edited one.

**Options.** To repeat rows after every edit that shortens the file would cover more. But the manual has operators take withdrawn rows out after a force, and an application's feed cannot repeat its log across that gap, so it would then refuse to go on.

**Fix.** A file with no row left counts as truncated: a blank one, or a header in any spelling.

**Cost.** One more read of a changed file. Rows that are removed from a stopped feed's file, while others stay, are still taken to be removed on purpose.

**Tests.** Three more cases of `TestFeedLosesNoRowToAFileThatGoesAsTheFeedEnds`.
