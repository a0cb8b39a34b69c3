# The roster in Raft

## The problem

Each node ran on its own `cluster.yaml`, and `init` edited that offline. It was a second replicated state with no consensus, and 23 bug files are about it.
One new gateway meant a copy to every machine. To make up for missed copies, nodes gossiped up to eight forked lists of revocations, intersected tokens' rights across them, counted which members had told them of a fork, and read a safety bit from the end of a revision's id.

## The options

Only the last was built. The others were judged on paper.

| Design | Why not, or why |
|---|---|
| The leader edits the roster, and nodes trust the members | The leader would need the CA's key to issue certificates. A stolen member's key could name the cluster's stores, and revoke every node. |
| Raft alone, with a local deny list for when there is no quorum | A revocation is not the only such change. The runbook moves a member *to regain* a quorum, and expired certificates are renewed while nobody can talk. A second path for whole files is needed anyway. |
| Send it in the members' messages, as records are | Gateways behind routers hear no member, and with the members down nobody would. It must also come ahead of a gateway's first route. The transport already did both for the lists. |
| The highest revision wins, with no ancestry | A few runs of `init` on an old folder would outnumber the cluster, and end every token and store that was added since. |
| **The CA signs the whole file. Raft orders the revisions, and any node passes on the newest that it has** | Chosen. |

So there is one rule at a node: follow a signed roster that comes from your own, whoever brings it. And one at the leader: commit the roster that your node has, if the log's is an earlier one.
That second rule is the whole of a new cluster's first roster, of the move at `upgrade finalize`, of a founding, of `recover`, and of a revocation that was made with no quorum.
What Raft adds is the compare-and-set: of two operators one is refused before any node has seen the change.

## The model

`spec/founding/roster.go` has operators on any copy of the folder, three stores that may restart, and members that go back to any earlier folder any number of times: 1,490,282 states.
Nodes follow only what was committed, and a change that `apply` has reported is never undone. Each of its seven rules has a mutant that breaks that.

- **A founding forgets the log's roster.** A seed may hold a proposal that lost. The nodes' `followed.json` has the one that won.
- **`apply` waits for stores at two sites,** and no change is taken until a leap has heard all sites but one. So some store shows it.
- **The leader asks the stores' revisions, and not only its own.** After a second founding the members can have taken a fork that nobody was told of, from the first store to report.
- **A store saves before it says so.** Its file used to be on the disk before it was read.

The model leaves out `--unchecked`, revocations with no quorum, and files that are copied by hand. Those can fork, and then only withdrawals are joined. The code asks the stores that report now, where the model asks all that have since the founding.

## Details that took thought

- **Secrets are written before the commit, and `cluster.yaml` after it.** At first the whole folder was written first, and put back after a refusal. But nodes on one machine may read that very folder, and would have followed a change that was then refused. If the outcome is unknown the folder is left ahead, as `init` leaves it, and the next `apply` commits it.
- **Gateways and routers needed a disk.** With routers replaced in two runs, a gateway that restarted on its first file would know nobody. So they keep a cache, which is written only once the file is behind.
- **The signature kept its key in the file,** so b12e7723 still reads what the new `init` writes.
- **A lab's views and `data_dir` differ by machine.** An edited file is followed but not passed on, and its addresses are laid over later rosters.
- **`--fetch` refuses a token's file that is out of date.** The next run would take it for the operator's own token, and end the one that another operator has just handed out.

## What went, and what did not

The lists, the forks' gossip and its quorum, the intersection of rights, and the mark `-0` are gone. That did not make the program shorter: it lost 654 lines and gained 1,682, tests and the model aside. Nodes and the transport came out level (549 and 522). The rest is the command, its client, and the entry in Raft.

The review hoped for 900 lines less and 600 more. Three things that it counted had to stay:

- **The four rules of `rules/revision.go`.** A member follows a roster some milliseconds after it commits, a store may be down, and before `finalize` nothing is passed on. They now end by themselves, and no longer need an operator.
- **`init`'s guards and `--unchecked`.** They are about sites' and members' quorums, and not about copying. They run in `apply`, on the leader's status, and the compare-and-set keeps them from going stale by another change.
- **A revision's ancestry,** for the reason in the table.

## What it costs

Until `finalize`, upgraded nodes pass no revocation on, and a file that has reached a store and no member holds up a founding though it adds no store. To keep both would have kept the lists.
A node on a fork refuses the tokens and keys that the cluster withdraws, but no longer narrows a token's rights by it. Its gateways hear of a fork's withdrawals only from a store that is on that fork.

## The tests

`internal/tools/rollout` makes its changes with the real command, on hosts with folders of their own, and copies only what that lists. Two runs by hand added checked load, on five sites of one host each, with four cores for all:

| Run | Result |
|---|---|
| b12e7723's folder and nodes, upgraded site by site, one site back and forward, and `init` with a copy meanwhile. Then, under load: `finalize`, a token, `standbys: 2`, `history`, a sixth site, a member moved there, and a revoked gateway | 72,167 attempts, none failed, and `check` passed. The five old hosts got no file after `finalize` |
| A site down during a change, and then back on an image from before it. A token ended with two members up, and another with none. The admin token and a new CA | 22,693 attempts at two other sites, none failed, and `check` passed |

In the first, by the nodes' logs, every node followed each of five changes within 0.4 s of its commit. `apply` took 3 to 4.4 s, most of it waiting for their reports.

The two new tests that allow no failed request at first ran in parallel, on a machine with a load of 100 on 32 cores. Of about 40 runs, three had 504s. In one, requests took 2 to 5 s from before the change, and the members lost their leader.
The other two were separate clusters that stalled in the same seconds. So it is put down to the machine. They now run one at a time, as the package's other such tests do.

One of those 504s came after 374 ms and one attempt. Only a gateway that takes its site for cut off gives up so soon, and by its log requests were already taking 3 s two seconds before the commit.
With the machine's load at 100 to 280, and other tests on their four cores, the two then passed 16 times of 16. Like every test that allows no failed request, they can still fail if the machine stops the nodes for seconds.

## What a second reader found

Each comes of the same change: a machine's own `cluster.yaml` is now usually old, and a fork is as near as two revocations with no quorum.

| Find | Remedy |
|---|---|
| **Members on a fork leapt past stores that they lacked.** The rules compared revisions by number, and the model has no forks by hand. With members on old folders and a revision 2 from an old copy, `recover` was accepted, and closed 183 cells. In the controller's tests they leapt unasked, past the only copies of the latest writes. b12e7723 has the same rule. | A store's beat has its revision's id. One on a fork counts as later for a leap, and as behind for a new store. That only adds waits to the model's rules. |
| **A restore brought back withdrawn tokens and keys.** Emptied nodes start on their first files, and gateways pass nothing up. | `found` waits until the leader has the newest revision that the caller or any node has. |
| `apply` exited with 0 for a fork that no store followed, since the stores had a revision of its number. | It compares ids. |
| One member on a fork that had lost made both folders "old", so no revocation could be made, and `--fetch` changed nothing. | The leader's line decides. Other changes still wait until that member is mended. |
| Under the released units no gateway can write. The revision that `finalize` signs gave each `reload_failed`, which fails `--safe-to-restart` and stops rollouts. | A gateway needs no cache for a revision that changes no setting. |
| `finalize` would have passed on a change that `init` had left in the folder, whose keys may not have been copied. | It signs only what the leader runs on. |
| After a kill between the commit and the folder's last files, `--fetch` failed until the secrets were moved by hand. | It moves those that the roster has. |

**Still open:** a gateway that had missed a file refused a withdrawn token under b12e7723, and took it again once upgraded, until `finalize`. To mend that, the new program would have to keep the lists and sign both ways. `rollout` now waits for such a gateway, but one can start on an old file later.

These held: the released `init` and copying, before and after `finalize`; going back to b12e7723 on the new `init`'s file; and a CA's whole rotation under load.
A gateway that is down while all its routers are replaced answers 503 until it gets a file, as the manual says.
