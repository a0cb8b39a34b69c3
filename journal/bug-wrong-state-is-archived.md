# A wrong state that was not yet swept was archived

**Found** by following [the sweep's](bug-wrong-state-is-read.md) gaps into the backup, and shown on real processes by `TestAWrongStateThatIsNotYetSweptIsNotArchived`.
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

After each 128 KiB of the snapshot, the home appends an entry whose one read is a [scan key](bug-wrong-outbox-is-paid.md) for that range. No entry covers over 256 KiB, so no worker stalls, and none waits for the one before.
A difference is an ordinary dispute. The snapshot joins the cell's head once the last entry has been applied in the term of the first. No message or format changes.

The live state is not the snapshot's. But a row of the snapshot is either still there, and is checked, or has been replaced by an entry beneath the check.
So the snapshot names the latest cut that was marked when its check ended, and serves only for later ones. A restore of those applies that entry.

## When the standby cannot check

A later snapshot waits, since the last one and the log still serve. A cell that has none waits 5 s, which outlasts a failover, and is then taken unchecked: a filling standby or a closed cell must not stop the backup of all the others.
Such a snapshot is dated six hours back. It is thus due at once at any later home too, and is replaced as soon as a check is possible. A copy that knows of an undecided dispute gives no snapshot at all.

## Still open

Cuts that rest on an unchecked snapshot keep whatever was wrong in it. `TestAWrongStateIsNotArchivedWhileItsStandbyFills` is expected to fail, on a model of the store. The choice there is between an unchecked backup and none,
unless the spare is asked, and a spare checks nothing outside a dispute. That was not tried.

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
