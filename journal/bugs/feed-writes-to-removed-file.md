# A feed wrote on to a file that had been rotated away

**Found by** an independent tester of the clients. While a feed ran, its file was renamed and compressed, as `logrotate` does. Later rows went to the nameless file, the cursor moved past them, and they never came again.

**Cause.** A sync was taken for proof that a reader could get the rows.

| Option | Verdict |
|---|---|
| Open the path again | The shell opened the file, and the feed cannot know who may create the next |
| Stop when the file has no link | Loses the rows that come between the compressor's last read and its unlink |
| **Stop when the file's name has changed** | Chosen. It is checked after the sync and before the cursor is saved, so every row behind the cursor was in the file before it moved |

The cursor also notes whether the file had a name. So the next run of a shell loop that holds the removed file is refused, and a temporary file that never had one still works.
No feed can see that `copytruncate`, or an editor, has dropped rows that came after it read the file. The manual says to stop the feed for those.

**Cost.** A `stat` and a `readlink` for each save. A feed exits with 1 at the first cut after a rename of its file or folder.

**Tests:** `TestFeedLosesNoRowToAFileThatIsRotatedAway` and `TestFeedRefusesAFileWithoutANameOnlyIfItHadOne`, which both failed.

## A regression

The fix compared the file's whole path, so an independent tester of it stopped a feed by renaming a folder above the file. It now compares the file's name and its folder's inode, for one more stat at each save. `TestFeedGoesOnWhenAFolderAboveItsFileIsRenamed` shows it.

## That fix lost rows

With `mv out out.1; mkdir out`, the name and the folder's inode stay the same. The feed wrote on into `out.1`, and all 50 rows between its compression and its removal were lost.

The question is whether a reader who opens the old path gets this file, and the feed now asks just that, once the path has changed. A folder that is moved with a link left in its place still passes.
To compare the whole path alone would have been as safe, and would have brought the needless exit back.

Not covered: a shell loop that opens the file once for all runs goes on in a renamed file, since a new run cannot tell that from an operator who has moved it on purpose.
`TestFeedLosesNoRowToAFileThatIsRotatedAway` has the two new cases.
