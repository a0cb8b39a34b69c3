# A wrong state that was not yet swept was archived

**Found** by following [the sweep's](wrong-state-is-read.md) gaps into the backup, and shown on real processes by `TestAWrongStateThatIsNotYetSweptIsNotArchived`.
One bit of an old ledger entry's amount was changed in the home's state, under good checksums. The backup started before the sweep got there. `backup status` exited with 0, and the entry that was exported from the archive had the wrong amount.

**Cause.** A home uploaded a snapshot from its own state. Reads and messages waited for the standby's check, and a snapshot did not. Nothing replaced it when the sweep later outvoted the home.

## Options

| Option | Verdict |
|---|---|
| Take no snapshot before the home's first sweep has ended, or hurry one | A sweep waits a round trip for each 1,024 keys, and a cell with no snapshot holds back every cut. A standby of ee73f9b answers no sweep at all |
| Spoil a cell's snapshots when their store is outvoted | The members would have to learn which store took each, and the cuts until then stay wrong |
| The standby hashes its own state at the snapshot's entry | It needs a new message, and a view at a chosen entry |
| **The standby checks the live state, range by range, behind the snapshot's scan** | Chosen |

The first three were weighed by argument, and not built.

After each 128 KiB of the snapshot, the home appends an entry whose one read is a [scan key](wrong-outbox-is-paid.md) for that range. No entry covers over 256 KiB, so no worker stalls, and none waits for the one before.
A difference is an ordinary dispute. The snapshot joins the cell's head once the last entry has been applied in the term of the first. No message or format changes.

The live state is not the snapshot's. But a row of the snapshot is either still there, and is checked, or has been replaced by an entry beneath the check.
So the snapshot names the latest cut that was marked when its check ended, and serves only for later ones. A restore of those applies that entry.

## When the standby cannot check

The snapshot waits. A later one costs nothing by that, since the last one and the log still serve. A cell that has none holds back every cut, and `backup status` names it and the reason.

At first such a cell waited 5 s and was then taken unchecked, to be replaced later. On real processes, with the wrong home's cell closed under a hold, the archive then had the wrong amount while `backup status` exited with 0.

| Option | Verdict |
|---|---|
| Take it unchecked, and call the backup unhealthy meanwhile | A restore would still give the wrong value with no word, and those cuts stay wrong for the whole retention |
| Have the spare check | It checks nothing outside a dispute, and a closed cell takes no entry to check with. Not tried |
| Trust a home whose sweep has ended | The value may have gone wrong since |
| **Wait, and say why** | Built. It removed code |

**That costs availability.** A cell needs a first snapshot at a new archive, after the archive has lost one of its objects or been away for longer than the log, and after a force.
If it is then closed, or its standby is filling, no cell's later writes are in a cut until that ends. Their logs are still uploaded, so the first cut afterwards has them all.
`TestCutsGoOnWhileAClosedCellNeedsASnapshot` keeps the earlier demand, and is expected to fail.

## Limits

A standby of ee73f9b takes every scan key, so its home's snapshots pass for checked. A standby that was copied from a wrong home agrees with it.

## Cost

Each snapshot costs one more scan of the state at each of the pair. A change of standby now begins a snapshot again, as a change of home did.
This is the time of `backup start`, twice in each lab of five stores, on six cores that other work kept full:

| Accounts and entries | c7a4116 | With the check |
|---|---|---|
| 1,000 and 1,000, side by side | 8.0 and 5.3 s | 7.9 and 6.4 s |
| 1 and 4 million, side by side, resting for three times the whole step | 17.2 and 12.9 s | 37.4 and 47.7 s |
| 1 and 4 million, one after the other, as it stands | 15.9 and 13.1 s | 22.7 and 18.5 s |

**A wrong guess:** that the snapshot's rest could count the check as its own work. That also multiplied the wait for the worker's turn. The rest now follows the longer of the two scans, and the wait is part of it.

## Tests

`TestAStateCheckFindsEachKindOfWrongRowAheadOfTheSweep`, `TestAStateCheckNeedsOneStandbyThroughout` and those in `internal/backup/compare_test.go` run on simulated time, so they race nothing.
The test on real processes keeps its ledger, and now also demands that the home was outvoted, and is skipped, not passed, if the sweep did that first.
`TestTheBackupWaitsForAClosedCellsStateToBeChecked`, on real processes, and `TestAWrongStateIsNotArchivedWhileItsStandbyFills` fail with the unchecked snapshot.
Three tests had demanded one. They now demand the wait and its reason, and then all that they did before.

## Replaced by an audit

With [digests in the log](../storage-integrity.md), the scan that writes a snapshot also adds its rows up, and the standby's check is gone, with the tests named above. A snapshot again costs one scan, and serves from its own cut.
A closed cell can have one, so `TestCutsGoOnWhileAClosedCellNeedsASnapshot` passes, and `TestAClosedCellGetsItsFirstSnapshot` shows it on real processes.

**Missed at first:** a failed audit was handled as a failed upload, which ends the store's round of snapshots. A wrong home that could not be replaced would have kept its store's other cells from theirs.
