# One store's old disk undid a restore

**Found by** an independent tester, on 37f6551. After a restore into the emptied nodes, one store was started on its earlier folder. 160 of 256 accounts failed, and `status` advised `recover`.
After that, 115 were served without an acknowledged deposit.

**Cause.** Every fence compares epochs, and those start again at a first boot. Nothing named the cluster's incarnation, so the old records won wherever they went.

## Where the name lives

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Demand a new cluster id for a restore | `restore` cannot tell that an empty cluster's id was used before, as when one archive is restored twice. And an old disk brings its `cluster.yaml` back |
| Start the epochs from the clock | A wrong clock would mix the two. An old state would also pass for one that is merely behind |
| An id in every record, route and message | Each protocol would have to remember the check |
| **An id in each folder and each connection** | One check, in the transport. Replication, Raft and routing know nothing of it |

The id is drawn in the first boot's own log entry. Were a leader to draw it alone, a cut just then would leave that member foreign to a new cluster.
With an entry of its own before the first boot, a folder copied between the two would allow a second first boot under the same id.

An empty node takes the first id that it hears. The first plan stopped there, and had a hole: if one old store is emptied last, the others have taken its id by then, and the bug is back.
So a member that has an id never proposes a first boot, and `status` says `not_emptied`.

Connections that were made before the first boot get the id in a frame. Closing them would have been less code, but would interrupt the beats just as the cells first open.

## Most folders old

Keeping the two apart does not stop the old one from serving, if four sites come back on old folders. Numbers cannot decide: one new folder among nine old looks just like one old among nine new.
It takes an order, and when all folders are empty only a clock has one. An archive does not order two restores from itself.

So the id is the time of the first boot. A node that meets a later one stands down, and writes that in its folder, since otherwise killing the witness would revive it.
It names the witness, so emptying that one node undoes it everywhere. A plain mark would have had to be deleted on every machine.
Gateways never go back, and have no say over others.

**The price.** A stray folder of a later incarnation stops a sound cluster until it is emptied and the gateways are restarted. So does an old one, if the clock at the restore was behind that of the old first boot.
No answer is wrong in either case: the model is also searched with ids out of order.

**What nothing covers.** If every node that knew of the restore is out of reach, restarted or on an old folder, the old cluster serves: it is then as if there had been no restore.

The rule by which [a gateway's routes give way to an older table](restore-in-place.md) stays, for folders that all go back within one incarnation.

**Cost.** A few atomic loads for each message sent, a read lock for each batch at a gateway, and one sync for each node's life. None of it was timed.

**Tests.** `spec/founding` (51,810 states, and a violation without each of five rules), 600 seeds of the simulator's `TestIncarnations`, and `TestNoFolderFromBeforeARestoreCountsAfterIt` on real processes.
The first model let a node take an id and records in one step, which made two of the rules look needless.

## Folders of earlier releases

Those have no id, so at first all passed for one incarnation, and a restore that an earlier release had made was not covered. It was left as a known issue, on two wrong grounds.

One was that nothing in such folders tells them apart. Origins do not: two restores of one cut have the same. Nor do epochs: a sound store whose members are on backups also has some that they do not know.
But every member and store keeps all 256 records, and **records name boot ids**, which are random and end with the process. Two folders that name one boot id are of one incarnation: they are *kin*.
The converse fails only for a folder so old that every store has restarted since. A store that a cell waits for is never that old, as the cell's record names its boot.

The other was that a cure refuses every disk from before the upgrade. It does, and that is right: such a disk is an old disk, and emptying it loses nothing.

| Step | Rule | Why |
|---|---|---|
| Folders meet at the upgrade | Those that are not kin both stand down, durably, and `status` says `folders_differ` | Kinship has no order, and numbers cannot decide |
| The epochs have leapt | The leader commits an id, in an entry like a first boot's | The leap has had every store outside one site. Three members on old folders could otherwise make theirs the later before a sound store had finished migrating |
| A node meets one that has the id | It takes that if it is kin, and is still awaited | A power loss in mid-stamping, a slow migration or a site that is down then need no operator |
| A node has been met with the id | It is no longer awaited | Kinship is not enough for ever: a folder that the old bug let run on both sides is kin to both |
| An operator puts `admit` in a folder | It counts as kin, and as awaited | For a disaster that leaves a mix of new folders and old |
| Old folders are upgraded again, out of everyone's reach | Their id is *earlier* than the first upgrade's, and than any first boot's | Whoever knows of that stops them. If only they are left, restarting the gateways is the way in |

| Option | Verdict |
|---|---|
| Draw an id, and refuse all who were not there | A store that migrates a minute longer than the others is shut out of an ordinary upgrade |
| Close the door once every cell serves | The same, for the fifth member |
| Each migration draws a nonce, and peers remember each node's first | If the wrong folder comes first, the right one is refused |
| Let the majority win at the upgrade | Four sites on old folders would have the operator empty the only sound one |
| Have the operator stamp each folder | The operator knows less than the records do, and every upgrade would pay |
| Only members let nodes in | If the leader dies just after it has let a store in, that store supersedes the other members. So stores let members in too |

These were judged on paper. Each node keeps its own list of the awaited, and members pass theirs on as they meet. So a member that was away can, for a moment, still await a node that has come in. It then lets in only kin.

**A wrong first version** drew the id from the clock, as a first boot does. Old folders that came up alone then became the *latest* incarnation: running gateways moved on to them, and a sound store was told that its folder was old. Its own test showed this, as the way in after a disaster.

**What cannot be told.** If no node with a folder from after the restore runs at the upgrade, the old side is upgraded, and the other is shut out. And a folder that ran on both sides passes for kin that one time.
Both are assumptions in the guarantees, and the changelog has the step.

**Tests.** `spec/founding` (3.2 million states, and a violation without each of six rules), 300 seeds of `TestUpgrades` with two mutants, and `internal/backup/upgrade_test.go`, on folders that 37f6551 wrote on both sides of a restore.
