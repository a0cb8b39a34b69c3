# Slow storage, or one refused store, made the whole backup stale

**Found by** [an earlier tester](backup-age-by-wall-clocks.md#on-very-slow-storage), and shown again by an independent one on 7952cbfe.

**How it showed.** With calls to S3 of 2 s, `backup status` failed at 8 of 14 looks. With one store's calls refused, there was no cut at all. `backup stop` failed in both.

## Slow calls

**Cause.** For each cut the leader made seven or more calls in a row: the newest bundles, a listing, the bundles before, the label, the manifest and its pointer. A cut's age reaches twice that time, plus the stores' own.

**Fix.** The leader hears of each bundle in a report, so it now reads them with no listing. And it checks the next cut while it writes the last one's manifest.
That passed our test, and the tester's case still failed at 1 to 5 of 14 looks. A log of the calls showed a check that waited 10 s for a listing. To read on meanwhile did not help (2 and 4 of 14).
In another run's log, a cell's second snapshot, likely a new home's, sent the check many cuts back. So the leader keeps the names of the last 64 cuts.
To leave out the look at the label would save a call, but a place that has been unmounted would then condemn a sound archive.

## One refused store

**Cause.** Only a cell's home uploaded its log.

| Option | Verdict |
|---|---|
| Move the cells off such a store | A fault of the archive would then pause writes, and a hold would stop the backup |
| Send the bundles through a member | A new path for all of the log, on the links that carry the votes |
| **Have the standbys upload** | Chosen. They have the committed log and the state, and the archive already allows for two uploaders |

A report now says whether the store's log is held up. After 3 s of that the members name its cells to their standbys too. The home still answers the probes that date a cut, with the standby's heads.
A head that it takes over can be lower than its own was, so each report compares afresh. Snapshots that fail alone call no standby, since two uploaders of the log would abandon each other's.
`backup start` still fails for a place that one store lacks.

**Cost.** One field in a report, which an earlier release ignores. For 3 s after a home's return, its log is uploaded twice.

**Tests:** `TestBackupStaysFreshOnStorageWhoseCallsTakeTwoSeconds`, `TestBackupGoesOnWhileOneStoreCannotUseTheArchive` and `TestAStandbyMendsTheBackupOfAHomeThatCannotUseTheArchive`.

## A check that goes far back

With calls of 2 s the age then settled at 14 to 23 s. But in two of four whole runs of the tester's case it reached 31 and 36 s in the first 35 s.
A check read two bundles of each store at a time. With calls of 2 s that is as fast as the stores upload, so a check of sixteen cuts could hardly gain on them.

The width now grows with the quickest call of the check, by one share for each 250 ms, within 256 MB. The quickest call is taken since a queue of our own making lengthens the others.
To pace reads by the log's own time was weighed: it would also have ended [the burst on a narrow link](../backup-reading.md#still-open), but would slow the reading of a whole archive to an eighth of its age.

The tester's case then passed at all 14 looks in three runs of three. That is too few to prove that this was the peaks' cause. The test is `TestACheckOfSixteenCutsTakesUnderTenSecondsOnSlowStorage`.

## A leader that alone cannot use the archive

It wrote no manifest, for as long as it led.

| Option | Verdict |
|---|---|
| Let another member write the manifests | Expiry and standstills rest on a majority confirming the writer |
| Yield after any long failure | An outage of the storage would cause elections without end |
| **Yield to a member that finds the archive** | Chosen. The election already prefers members whose configuration is current |

After 2 s with no cut, while most stores upload, each member reads the label. One that has failed for 6 s says so in its status, and a leader yields after 2 s more if its heir has less of a handicap. An outdated file counts for more, since failovers come first.
A follower cannot test a write, so a leader whose writes were refused keeps its handicap for ten minutes. If all members are refused, each leads once in that time.

**Cost.** One flag in the members' status, which an earlier release ignores, and one election. While cuts come there is no extra call.

**Tests:** `TestALeaderThatAloneLosesTheArchiveHandsItsLeadOn` on real processes, `TestAHamperedLeaderYieldsOnlyToAMemberWithNoHandicap`, `TestAnOutageOfTheWholeArchiveShutsNoMemberOut` and `TestRefusedWritesMoveTheLeadButNotRoundAndRound`.
Under ten commits a second our first test saw no yield: the leader's log was always ahead of what it had heard of the others, so it was its own heir. A cluster at rest commits nothing, so that was left.

An independent tester of this fix gave the leader a key that may not list, and a path that loses large packets. It could read the label and never came to write, so it kept its lead. Any failure of its work now counts (`TestBackupGoesOnWhileTheLeaderCanReadOnlyTheLabel`). A call that hangs counts only once it times out, after a minute.
The test of refused writes then failed in half of its runs, with the lead going round. We first blamed the news of each new leader's cut, which cleared every handicap, and mended that to no effect. A deposed leader's last, empty round had passed for a success.
