# A feed lost rows when its file was rotated

Ended by [a feed that owns a folder](../feed-folder.md). The rules and tests below went with that change.

**Found by** a reader of this journal, which [called both ways undetectable](feed-writes-to-removed-file.md), and shown by an independent tester on 7952cbfe.

**How it showed.** With 0.3 s between a copy and a truncation, 576 of 4,557 rows were in no file. In a shell loop that held a renamed file open, 856 of 1,655 were.

**Cause.** Each run took the file's name at its own start for the right one. And a file that had shrunk was accepted, with the cursor where it was.

**The loop.** The cursor now keeps the path, and the file's time of birth, since ext4 gives a removed file's inode to the next. Every run refuses that file under another name.
We thought of letting a descriptor at offset 0 pass, as one that an operator has opened on purpose. A rename between the shell's open and the feed's start looks the same.

**The truncation.** Nothing tells where the copy ended.

| Option | Verdict |
|---|---|
| Exit with 1, and keep the place | The rows are lost all the same |
| Give all that the file had | Needs no bound, but those rows are then in the next file, and so on: no file would ever be smaller |
| Give each row in two files | A file may be older than the archive's log, and an application's deletes are only there |
| **Give what was written in the last hour** | Chosen. The cursor keeps two earlier places. Rows that come again count as new, so quick truncations lose none |

The feed counts the bytes that it writes, and compares the size after each write. So it also sees a truncation of a file that was empty at the last save, or that it may not read. That had let it [cut such a file in mid-row](feed-truncated-file.md).

**The same mistake elsewhere.** `gzip` of the live file, or `mv` to another file system, copies and then removes. That is now treated as a truncation.
And a feed that [takes a last row of an edited file for a torn one](feed-cuts-edited-row.md#rows-in-another-spelling) now gives every row again.

**Cost.** One to two hours of rows twice after each truncation, and all rows in a cursor's first hour. The cursor is three times as large. An `fstat` for each write.
An application's feed exits with 1 if the log of that time has a gap or has expired, as it cannot repeat the deletes.

**Not covered, and why no feed can be.** A copy that ends over an hour before its truncation. Take two runs that differ only in when the copy was made: just before the truncation, or when the file was empty. The feed sees the same file in both, so it must act alike.
To lose nothing in the second it must give all that the file had, and then no truncation ever frees a byte, and the disk fills. Any other rule has a longest time.
To look for the copy fails once that is compressed or sent away, and to watch for readers cannot tell a copy from `tail`. A rename has no such gap, which is why the manual asks for one.

**Tests:** `TestFeedLosesNoRowToAFileThatIsCopiedAndTruncated`, `TestFeedRepeatsOnlyItsRecentRowsAndDeletesAfterALoss`, `TestEveryRunRefusesARenamedFileThatALoopHoldsOpen`, `TestAWriteFindsATruncationThoughTheFileGrowsPastItsOldEnd` and `TestFeedGivesARowAgainThatItTookForATornOne`.

## A file that goes as the feed ends

An independent tester of that fix copied the file, removed it and restarted the feed at once. The rows since the copy never came again: the feed ended without a last look, and the next run took any new file for a rename.

A run now ends with that look, and the cursor says whether it did. A new or emptied file is owed the recent rows, unless the feed saw the rename or finds the old file in its folder. So is any changed file after a kill.
To stop the feed, move its file elsewhere and start it now repeats rows too. The test is `TestFeedLosesNoRowToAFileThatGoesAsTheFeedEnds`.

On a loaded machine `TestFeedRepeatsOnlyItsRecentRowsAndDeletesAfterALoss` then failed once. A removal between the count of the file's links and the look at its path passed for a rename. The links are now counted last.
