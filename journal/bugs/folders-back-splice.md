# After all folders went back, the backup joined two histories

**Found by** an independent tester of the backups, on 7952cbfe.

**How it showed.** Every data folder was copied while the cluster was stopped. After deposits in 300 accounts the copies were put back, and each account made a withdrawal.
`backup status`, `restore` and `verify` passed, and all 300 restored ledgers had the undone deposit and lacked the withdrawal.

**Cause.** A mark, which is an epoch and a position, names one entry only as long as something in the cluster remembers that it was used. Both starts leapt to the same epoch.
A home waited until its log had passed the archive's head, and appended from there. A feed's cursor trusted its marks in the same way.

| Option | Verdict |
|---|---|
| New snapshots whenever all members have restarted | Sound, but every power cut would repeat all of a feed's rows |
| Compare the head's last entry | The home may have trimmed it, and it may be empty |
| Refuse to go on in that archive | Leaves a sound cluster with no backup until someone acts |
| **Keep the state's digest in the head** | Chosen. Each entry's digest also gives that of the state on which it was made, so no extra read is needed |

**Fix.** There are four parts.

- A home appends an entry only if it was made on the head's digest, and vouches for a standstill only if its state has that digest. Marks of cuts hold the time, so even idle histories differ.
- A head may also be ahead of the home, by position or by epoch, which used to stop cuts until the cell had passed it. A deposed home sees the same, but the head then has every cut that this home has marked. Once the home has marked a later one, the head is of another history.
- In both cases the log begins again in the next generation, which orders heads ahead of the epoch. A member that starts makes no cut with a number that the archive's heads have already marked, since those and the new heads could meet in one.
- A cursor names the log that each mark is in, by its generation and its start. The start alone does not do: going back twice to one copy gave the same start.

**The same mistake elsewhere.** A feed looked for lost rows only if a head's start had changed, though a forced home may go on from an older head. It now also tries the way from its own mark whenever the epoch has changed.
If there is a gap then, and its last cut has expired, it used to print a note and go on, so its reader kept rows that a force had lost. It now exits with 1.

**Cost.** About 11 bytes in each head, and each archived entry is hashed once more, off the path of requests. The wire's version is unchanged. A head that 7952cbfe wrote has no digest, and is believed once.
A feed that is away for longer than the retention, across a failover and a gap in the log, needs a new cursor.

**Tests:** `TestBackupAndFeedFollowFoldersThatGoBack`, `TestFeedStopsIfAForceMayHaveLostRowsOfACutThatIsGone`, and `TestOneHistoryNeedsNoSecondSnapshot` for the opposite mistake.

## What a tester of that fix found

**A feed still joined two histories, in two ways.** If a `file://` archive went back with the folders, nothing in it showed a break. The feed kept 400 undone rows, and never gave 300 withdrawals.
And a log that was trimmed began again in the same generation and epoch, in which the feed took a cell to lose nothing. It kept up to 63 accounts that the cluster lacked.

We first put each cell's digest in the cursor, and the test still failed: archived entries have none. The cursor now keeps the time of its cut and of each mark instead.
Before each cut the feed makes sure, in one call, that the last one's manifest is still there. If it is not, it compares the marks' times with the log's.
The feed looks for lost rows at every gap, whatever the epoch. That costs one more decoding of a piece for each cell and cut. A feed whose last cut has expired now needs a new cursor after any break in the log.

**A store of 7952cbfe stopped every cut** once a generation had risen, since it reports each head without one. A member now gives a later head that has neither generation nor digest the generation that it knows.

**Tests:** `TestFeedStopsIfTheArchiveWentBackWithTheFolders`, `TestFeedWithdrawsRowsThatWentWithFoldersWhoseLogIsTrimmed` and `TestAHeadThatHasLostItsGenerationStillCounts`.
