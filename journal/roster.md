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

`fork.go` has those forks, and the rules for a new store: any node may be handed any of seven rosters, and the members may start on any. With four sites it has 20,398 states. Each of its three rules has a mutant: a store on a fork counts as later for a leap, and as behind for a new store, and so does one with a higher number.

**The model found the third.** A beat has only the id of the store's last revision, so stores on a longer fork passed for having the roster that lists a new store. Members that were then given that fork could leap past it. Now only a store on the member's own revision is a witness. A store that is truly ahead delays a new one until the member has followed too. Test: `TestStoresOnALongerForkAreNoWitnessesOfANewStore`.
The model has one store a site, and none that is retired or given an earlier file.

## Details that took thought

- **Secrets are written before the commit, and `cluster.yaml` after it.** At first the whole folder was written first, and put back after a refusal. But nodes on one machine may read that very folder, and would have followed a change that was then refused. If the outcome is unknown the folder is left ahead, as `init` leaves it, and the next `apply` commits it.
- **Gateways and routers needed a disk.** With routers replaced in two runs, a gateway that restarted on its first file would know nobody. So they keep a cache, which is written only once the file is behind.
- **The signature kept its key in the file,** so b12e7723 still reads what the new `init` writes.
- **A lab's views and `data_dir` differ by machine.** An edited file is followed but not passed on, and its addresses are laid over later rosters.
- **`--fetch` refuses a token's file that is out of date.** The next run would take it for the operator's own token, and end the one that another operator has just handed out.

## What went, and what did not

The forks' gossip and its quorum, the intersection of rights, and the mark `-0` are gone. So were the lists, of which [one came back](#before-finalize). That did not make the program shorter: it lost 654 lines and gained 1,682, tests and the model aside. Nodes and the transport came out level (549 and 522). The rest is the command, its client, and the entry in Raft.

The review hoped for 900 lines less and 600 more. Three things that it counted had to stay:

- **The four rules of `rules/revision.go`.** A member follows a roster some milliseconds after it commits, a store may be down, and before `finalize` only revocations are passed on. They now end by themselves, and no longer need an operator.
- **`init`'s guards and `--unchecked`.** They are about sites' and members' quorums, and not about copying. They run in `apply`, on the leader's status, and the compare-and-set keeps them from going stale by another change.
- **A revision's ancestry,** for the reason in the table.

## What it costs

Until `finalize`, a file that has reached a store and no member holds up a founding though it adds no store.
Gateways hear of a fork's withdrawals only from a store that is on that fork, or from a router that has met one.

A right that a fork has taken from a token [stays taken](bugs/fork-keeps-rights.md) at every node that meets the fork, until the token is replaced.

## Before finalize

A gateway that had missed a file refused a withdrawn token under b12e7723, and took it again once upgraded, until `finalize`. There were two causes. Nodes passed a roster on only from version 2, and b12e7723's folders have none: there the CA signs only a list of the tokens and revocations. Also the new `init` signed the whole file, which b12e7723 cannot check, so its gateways stopped hearing of withdrawals too.

| Design | Why not, or why |
|---|---|
| `rollout` waits for a gateway on an old file | The first remedy, now deleted. One can start on an old file later. |
| Only pass rosters on sooner | An upgraded cluster has none until `init` next runs. |
| Refuse all tokens on learning of a later revision | One missed copy would take a gateway out, where b12e7723 served. |
| Take a store's unsigned word | One stolen key could end every token. |
| Sign both ways | b12e7723 refuses a file with a second key for a signature. |
| **A folder keeps its kind of signature until `finalize`, and nodes pass on whichever the CA has signed** | Chosen. |

A node holds one list, and heeds it as it does a roster on which it cannot run yet. Forks need nothing new.

It was tried on 17 processes at five sites, one of them with routers, each process with its own folder. No gateway or router, and one store, ever got a second file. Each token was in their first file. Each step asked every gateway for each withdrawn token, and restarted two while asking.

| Gateways | The other nodes | Token withdrawn by | 068a7675 | ea9ab6c2 |
|---|---|---|---|---|
| Two upgraded | b12e7723 | b12e7723's `init` | Taken | Refused |
| Two upgraded | b12e7723 | The new `init` | Taken, by all five | Refused |
| Two upgraded | Upgraded | Either | Not run | Refused |
| b12e7723 | Upgraded, and then all back | The new `init` | Not run | Refused |
| Upgraded | Upgraded, and then finalized | Those, and `apply` | Not run | Refused |

Meanwhile the other three gateways carried checked load, while every member, store and router changed its program three times, and through `finalize`: 152,519 answers, none failed, and `check` passed.

A second reader ran 11 to 13 processes through a mixed cluster, back to b12e7723, up again and through `finalize`. No withdrawn token was taken. A new store was added after two quick runs of `apply`.
It was refused while two sites' stores had a later file than the members, and added once all had it. That refusal names the members' revision, where it is the later one that must be copied. `config_old` names the right one.

**Left.** If a folder is signed whole while b12e7723 still runs, as when the new `init` made it, those nodes hear of no withdrawal without the file. Upgraded ones do. A store that has followed such a roster and then goes back serves, but reports `reload_failed` until it gets the file.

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

It also found that an upgraded gateway took withdrawn tokens [before `finalize`](#before-finalize).

These held: the released `init` and copying, before and after `finalize`; going back to b12e7723 on the new `init`'s file; and a CA's whole rotation under load.
A gateway that is down while all its routers are replaced answers 503 until it gets a file, as the manual says.

## Rare cases for operators

- A run of `apply` that was killed may need `--fetch`, which puts its `secrets/*.next` in place. If that run retired the admin token, rename those files by hand.
- If a copy of the folder has only the key of an older CA that is not yet retired, begin again with `--new-ca`.
- To update a copy of the folder when no member answers, run `jq -j .config followed.json > cluster.yaml` in a store's data folder, and put that and the present tokens in the folder.
- The tokens and certificates that either copy withdrew are refused by every node that meets both, and so is a right that either took from a token. If the right one still has such a token or key, `status` says so, and you replace it.
- A node keeps the roster in `followed.json`, so it restarts on it with no member up. A gateway or a router keeps it in `$CACHE_DIRECTORY`, which the units set, or in `followed/` beside `cluster.yaml`. If it cannot, it reports `reload_failed`. A node needs a new `cluster.yaml` only if every node that it would dial was replaced while it was down.
- A node reads its files within two seconds, or on SIGHUP, and passes a newer configuration on.
- After a change of `ports`, members, stores and routers listen on both, until they restart.
- When routers are added, a gateway sends to the stores until one of its routers is ready. A removed router exits once its senders have left, or after 30 s. One run cannot replace all of a site's.
- For a new machine behind an unchanged host, use `--revoke`, which for a member counts as a move. `--revoke SITE.gateways` names a site's gateways, and a gateway's name covers its host's router too.
- A running node is unreachable between its revocation and its new certificate. To avoid that, give `--revoke` to `init`, copy the certificate, and run `apply` 2 s later.
- To choose the admin token yourself, write its file, run `init`, and copy `cluster.yaml` to one member.
- A relative `data_dir` or `archive_key` starts at `cluster.yaml`. A `data_dir` that leads out of that folder is written as an absolute path, from where `init` runs. A host's `count` may be 4,000, and its `name` 80 letters, digits, `-` and `_`.
- Scripts can read the `nodes` of `cluster.yaml`, each with `name`, `role`, `site`, and any `address` (for other nodes), `http` (for clients) and `metrics`.
