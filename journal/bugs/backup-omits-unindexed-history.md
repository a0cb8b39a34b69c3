# A restored cluster's backup left out a cell's history, and its restore paid twice

**Found by** a tester, who was a model. One store was down during a restore, and came back while the old archive was down or slow. `backup start`, `backup status` and `verify` passed. After a restore of that backup, a retry of an old deposit was applied again (3 of 3 runs).

**Cause.** A snapshot listed the volumes that the copy had adopted, and that copy had adopted none. Its audit took the append-only tables' digests on trust, and the keeper checked only what was listed. A standby that uploads for its home, and a former spare, run the same code.

**Fix.** Such a copy takes no snapshot. A snapshot also has the sum of the log's digests of those tables, and the keeper, `restore` and `export` add its segments up against that. So any other way of leaving one out shows too.

| Where the digest goes | Verdict |
|---|---|
| Each table's, in the list of segments | The snapshots with the gap have no list |
| Each table's, in the head | Heads are in every order, report and manifest, once a second |
| **Their sum, in the head** | Chosen. It takes 12 bytes, and finds the same gaps |

The keeper reads only the descriptions of the volumes that are new since the last sound snapshot. The fields are safe to lose, so they are sent before version 3. From then on, a snapshot without them is replaced.

## Archives of 068a7675

| Option | Verdict |
|---|---|
| Add the rows up against the total in the next log entry | That total also counts the periods' rows, which no snapshot has |
| Refuse any restored cell that lists no cold volume | A cell with little history inherits none, and looks the same |
| **Compare the numbered tables' rows with their counts** | Chosen. An account's version counts its ledger, and a volume's description counts its rows |

Only cells that were once restored are counted, which reads their hot rows once more. `--accept-loss` goes on, and names the cells.

**What is left.** An application without `kv.Counters` has no such check, and nor has a missing volume with no ledger row in it. Those gaps end with the cell's next snapshot, within six hours or at `finalize`.

**Cost.** A cell whose only copies are unindexed holds back the first cut. An export of history reads each volume's description twice.

**Tests:** `TestACopyTakesNoSnapshotUntilItHasIndexedItsVolumes`, `TestASnapshotThatLacksHistoryIsRefused`, `TestTheKeeperAddsUpASnapshotThatFollowsASoundOne`, `TestFinalizingReplacesASnapshotThatHasNoDigests`.
