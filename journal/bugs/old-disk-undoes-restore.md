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

## Still open

Two folders that earlier releases founded have no id to differ by, so a restore that one of those made is not covered. Nothing else in them will do: two restores of one cut have the same origin, and a sound store may lack it.
Refusing every such folder once all nodes had been upgraded would cover the time after that. It would also refuse the backups of members' folders, and a store's disk from the day before the upgrade.

The migration cannot close it. At the upgrade, such a folder has the cluster's id, and epochs that the members do not know. So has a sound store whose members are on backups, and that one must win.
Digests do not help, since the two sides never reach one position. Two more ways were weighed for the time after the upgrade, on paper:

| Option | Verdict |
|---|---|
| The cluster draws an id once all nodes have migrated | A power loss in mid-stamping could shut out both of a pair, so it takes two phases |
| Each migration draws a nonce, and peers remember each node's first | Needs no agreement. But if the wrong folder comes first, the right one is refused |

Both refuse every disk from before the upgrade, in all clusters, for the sake of those few that were restored in place and kept the old folders.
