# The feed lost a row, and gave false ones

Found by an independent tester of the backups.

## After a write that ended in mid-row

The disk filled, and the next run's first row was joined to the stump: one row lost, and one made up. A run that failed before its first cut also printed the header twice. The cursor knew nothing of the output.

The cursor now has the file's inode and the end of the last cut's rows. A run reads on from there and cuts the file after its last whole row, both when a write fails and when it starts. A failed sync is an error.

| Option | Verdict |
|---|---|
| Start each run with a newline | The stump stays as a false row, and in CSV its open quote swallows the next. |
| Cut the file back to the saved end | Simple, but takes whole rows from under a reader that follows the file by offset. |
| **Cut only the stump** | Built. CSV text may hold newlines, so quotes are counted from a known end of a row. |

## After a force

A force loses entries that the feed has given, and their versions are used again. The advice to drop repeats then kept 88 lost rows in place of the true ones. Keeping the last is better, but leaves a lost row
whose version is not reached again.

A row cannot say "forget that one" without a new column, which would break every reader. So the feed compares a cell whose log has been begun again in a new epoch
with that cell at the last cut that it began. If keys have gone, or values have changed in a table that only grows (`Table.AppendOnly`), it writes them to a file and stops until that is removed. A force that lost no row, or a trimmed log, does not stop it.

## Found by a second tester, of the clients

| What happened | Fix |
|---|---|
| A failed sync was ignored, as for a pipe, and 4,981 of 5,020 rows never came | It is an error, and the unsynced rows are cut off, since they may be only in memory. |
| A deleted record was never told | `Table.Deleted` gives a row for it; appkit's has an empty value, which no JSON is. Across a gap the same comparison finds the keys that have gone. |
| A feed whose archive was replaced fell silent | After 5 s without a cut it reads the label. |

**Cost:** one more sync and write of the cursor for each cut. If the feed's last cut has expired it cannot tell, and says so.

**Tests:** `TestFeedGoesOnFromAWriteThatEndedAnywhere`, `TestFeedWithdrawsWhatAForceLost`, `TestFeedKeepsItsPlaceWhenASyncFails`, `TestFeedTellsOfDeletesAlsoAcrossAGap`,
`TestFeedEndsWhenItsArchiveIsReplaced`.
