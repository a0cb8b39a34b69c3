# Two standbys, and moves that widen and then switch

**Two standbys are [built](#what-was-built). Moves that widen and then switch are only modelled:** planned moves still seal first, and fall back on joint service.
The rules below are in [the model](../spec/README.md#two-standbys-and-widening), each with a mutant.

## The problem

Two sites of five lost together close a tenth of the cells, and those hold back every cut of the backup. The remedy is a third synchronous copy, for those who will pay for it.
That needs a way to change the size of a serving cell's set, and today's planned move is a poor one. It seals the cell before the next pair is ready, so its longest write is typically 0.35 s.
It also needs a second commit path for when the controller is lost half way, which then [trimmed no log](bugs/long-joint-service.md).

## The rules

**The pair becomes a commit set:** a home, and one or two standbys. Whatever held of the standby holds of each.
A commit needs each one's answer, a read each one's lease, a promotion each one's marker, and `serving` each one's completeness.
So any verified member has every acknowledged write, and its seal alone stops the home. If none is verified, all three report.
A plan may pick a set of two whatever the setting is. Only records say how large a set is: the setting tells the planner what to aim for, and no store reads it.

**A planned move** then goes like this. It also serves to widen again after a loss, and to change the setting in either direction.

| Controller's entry | Set | What the stores do |
|---|---|---|
| 1. `serving`, with a next set | old | The home goes on, and treats each incoming store as one more standby, for commits and for leases. It reports once they are complete and have all that is committed. Any other record gives the move up. |
| 2. `isolated` and `catching_up`, marked as switched | **next** | The next home seals, appends its marker to its own log, and serves. It needs only its standbys, and the end of its promise to the old home: by time, or by word that the old home has sealed. Copies trim, and the spare follows. |
| 3. `promoted` and `open`, and then `serving` | next | Nothing that a caller waits for. The record learns the marker. |

After step 1 every member of the next set would do as a log source, which is why step 2 may change the set at once. No step closes the cell until a later entry, so the controller may be lost at any of them.
A fault at any step is an ordinary failover of the record's set.

## Counterexamples

**The first rules were wrong in one place.** I had made an incoming store's answers count only in their own epoch, and had not done so for its lease:

1. The cell widens to s2, which gives the home a lease.
2. s2 restarts, and forgets its promise. The cell widens to it again, under its new boot id, and switches.
3. s2 is verified, waits out the promises that it remembers, and commits. The old home still reads on the first lease.

Hence `incoming-lease-afresh`. A search from the opening `widened-again` found it in 5,579 states. Three sets of walks took 28,000 to 49,000 each to find it, and shorter sets had passed.
The code's `promise: now + MaxLease` at start would have covered it too. Keep both: the rule needs no clock.

**Two more were faults of the checks.** In both, the next home lost its state around the switch. One check still asked it for a write with no controller, and the other asked it to hold every write before it had a marker.
It never leads, and nothing is lost. They show a real limit: **the switch is final**, so a next home that fails after the report needs the controller, as any home does.
The planner should therefore want a fresh, sound report from each member that stays, too.

These were foreseen, and the mutants confirm them:

| Without | What goes wrong |
|---|---|
| `each-ack` | With two disks of three, the third is verified, becomes the log source, and lacks a write. |
| `each-lease` | One standby waits out its promise and is promoted. The old home reads on the other's lease. |
| `each-report` | Two standbys that lost their logs agree with each other, while the home that has the write is away. |
| `widened-home` | The incoming store is level by its own word, but the home has not heard of the widening, and commits without it. |
| `incoming-keeps` | A `serving` record lets a store outside the set delete its copy, just after it was counted. |
| `incoming-ack-afresh` | The answer of an emptied store's earlier life commits a write. `home.resume` keeps progress by store, not by boot id, and would do just that. |
| `switch-unpromoted` | Until a member of the next set hears of the switch, the old home commits. If the switch is the promotion, those are stale writes. |
| `restart-waits`, `outsider-waits` | Today, if all members have restarted, the home is one of them, so its lease is gone. After a switch the old home is no member, and may still read. The code already keeps the first of these rules. |

`go test ./spec -run EachRule -v`, with `CELLGATE_LONG=1`, runs them all. `spec/set_test.go` has the bounds that print each trace.

## Options

| Option | Verdict |
|---|---|
| Commit on two of three | Loses a write if those two are wiped, and needs two reports for each failover. It also bends the first promise. |
| Keep joint service, and extend it to sets | Passed over at first, and [later preferred](#a-simpler-move). |
| Switch straight to `open` | The first idea. It breaks `stale-applied` in eight steps, and the record cannot name a marker that does not exist yet. |
| **Switch to a plan that serves, and promote afterwards** | Chosen for widening. The invariants and five states stand, the marker is known at `promoted`, and the old marker is a sound floor until then. |
| Change only standbys without a seal or a marker | Not modelled. It would leave no write in doubt, and a lost standby of two might need no failover. It is a second mechanism, so measure the first before adding it. |
| Switch to an incoming store that has only a tail | `widened-complete`: the others trim, and one bad disk then loses a write. A failover may still take a tail, since it keeps the base. |
| A separate small model | It would have lacked tails, snapshots, disputes and held writes. Instead the pair became a list. The old searches and walks give the same counts of states and steps as before. |

## Leaps, forces, cuts and audits

These were modelled second. Adding leaps showed [two lost writes in the product](bugs/leap-beside-a-joint-plan.md), and that the first rules for widening were not enough:

| First belief | Counterexample | Rule |
|---|---|---|
| The home's report is enough for a switch | A set of three narrows, and only the home has either record. It is missing at a leap, which keeps all three. It later commits with one standby. | `widened-each` |
| A switch does nothing at one store, so halting another of its set will do | A backup has a switch that was never committed. The old home alone has the record that took its place, and commits on its standby's earlier answer. The leap's set lacks that write. | `widened-waits`, `widened-halts-old` |
| The old home passes the backup's cut on with its release | The next home may wait the lease out instead. And if the switch is then given up, the record's marker is still the old one. | `switch-term`, `switch-remembered` |

Sets of three needed only loops for skipped logs, forces and joint service. Audits needed more:

- A tail that takes the home's word can commit a wrong write which the other standby would have refused. So it waits for that standby (`peer-first`).
- `hearRefusal` passes over a position that the standby has acknowledged. With two, that must mean the one that refuses (`either-refuses`).
- `Append.Upheld` makes any standby that refuses stand down. The home has audited only one's table, and may be wrong about the other's (`upheld-refuser`).

## What one standby does today

These are from the simulator: five sites, the reference network, and a cell for each of the 60 placements. Snapshots never finish, as for large cells. Steps take no time, so load is not measured.

**A second site.** `BenchmarkSecondSite` loses each of the 20 ordered pairs, once. The share of cells that close:

| Time since the first loss | 0 | 0.25 s | 0.5 s | 1 s | 2 s |
|---|---|---|---|---|---|
| Partitioned, or unable to send | 10% | 6.5% | 0 | 0 | 0 |
| Killed | 10% | 6.75% | 0 | 0 | 0 |
| Unable to receive | 10% | 10% | 10% | 0 | 0 |

The other cells' outage was 0.5 s at the median, and 0.87 s at most. With sites that cannot receive it was 1.2 s, and up to 2.9 s if they were lost 0.25 or 0.5 s apart. A second standby would not shorten that.
A first reading of over 2 s for every kind came from the rig, whose probes were the simulator's unruly callers.

**Links.** Nothing holds a site's partitions against it until it is joined to no quorum. With a's links to c and e lost, 4 of the 12 new pairs keep a.
Nine one-way partitions 0.35 s apart, which leave a and d apart from the rest, close 4 to 7 cells in five seeds. One or two of those began with a member at a surviving site. Both cases have a test that is expected to fail.
A cure would add a reason to `health.Verdict` and a cost to `fitness`, and leaves the commit path alone. It may not be enough for the nine: the first partition blames neither end, so a pair chosen then must move again.

**A planned move.** Over 60 moves, with a write every 10 ms from each site, the longest write took 0.24 to 0.25 s at the median, by kind of move, and 0.33 s at most. That is 90 to 112 ms more than its gateway's longest before or after, and 168 at most.

## A simpler move

That added time is about one whole write. The writes in flight at the seal are bounced, and run again. Widening does not prevent that. A **drain** does: the old home turns new requests away, and answers the others before it seals. Any store may take a record late, so a drain needs no rule.

Joint service already waits for both sets. If a planned move began it at once, it would wait for no promotion either. By arithmetic on the round trips, a move then adds, at the median and at most:

| | As it is | With a drain |
|---|---|---|
| Today | 120, 170 ms | 105, 170 |
| Widen, then switch | 90, 180 | 80, 160 |
| Joint service at once | 110, 170 | 80, 130 |

None keeps within the longest round trip, 90 ms, in every case. Widening takes 25 rules, and today's move must stay for a cell that is open, or whose home runs an earlier release.
It also gives up joint service for an unplanned plan that loses the quorum.
Joint service takes one more rule to trim and feed a spare: the old set must have served (`joint-served`), or no complete copy reaches what is left. **So build that, and not widening.** Two standbys need neither, since any plan can change a set's size.

## What the model does not show

- **Time and load.** In particular, a lost site gives three cells in five a tail to fill, and they trim no log meanwhile.
- **[A move that only gateways have heard of](bugs/only-gateways-hear-of-a-move.md).** What is left of that needs a false verdict, and neither design cures it.
- **A force's promotion,** and a lost record that only a lost disk had acted on.
- **More bad disks than a set bears.** A set of two bears one, and so does a set of three until it has served. A cell also stays closed if no complete copy reaches its only surviving member.
- **Every state of a move and a failover together,** or of two leaps. Searches from openings and walks cover those. Walks are weak on a long chain of faults: 3,000 passed with a lost write in the rules of leaps, which a search from an opening then showed in ten steps.
- More than three followers at once, so a set of three brings in one store at a time.

## What was built

A record has an optional second standby, and the rules and the home loop over the members. The model needed no new rule, since its plans could already pick either size at any time.
A released node drops a field that it does not know and passes the record on, so a home would commit on two disks while the controller trusts a third. The setting therefore waits for the cluster's version.

| Question | Chosen | Passed over |
|---|---|---|
| How a set changes size | An ordinary plan, with joint service if the controller is lost | Widening: 25 more rules, to save a pause of about one write |
| What a failover plans | Always a pair. Only a new cluster's first plan has three | A third at once: each lost site would give three cells in five a tail, and a plan that waits for a doubtful store fails more often |
| Where the second standby is | Its own field. The planner sees it as the placement's third store | A flag on the spare. That is less code, but each drain or move for balance would have put the cell on two sites while it copied |
| What a home reports | The worse of each figure, and which standby is slower | A report for each: every verdict on a path would have needed a loop, and the slower is the one to blame |
| An evacuated site | Leaves the set, like a lost one | Copying three cells in five elsewhere, for a short maintenance |

**The price of planning a pair is time on two sites.** After two sites returned, all 256 cells were on three again in about 30 s, at the pace of an operator's moves. That is also what follows a power cut.
A site that has been cut off again and again sits out its probation first: the ninth loss in `two-sites-cut` waited 190 s. Widening onto it sooner would give each of its flaps to every caller.

`cellgate bench` with the reference mix, 100,000 accounts and HTTP/2, on 32 AMD EPYC vCPUs, alternately with 5f074069 and three times each. Every run passed the check.

| At 20,000/s | Before | One standby | Two |
|---|---|---|---|
| Reads, median; p99, ms | 38.6; 98.7 | 38.2 to 38.6; 98.7 | **10.6 to 10.9**; 97.7 to 98.7 |
| Writes, median; p99, ms | 117 to 118; 201 | 117 to 118; 201 | 129 to 131; 203 |
| Outage of the leader's site, s | 0.42, 0.43, 0.47 | 0.43, 0.44, 0.44 | 0.44, 0.43, 0.47 |
| Server CPU a request, µs | 167, 166, 174 | 170, 159, 166 | 175, 174, 164 |

Three reads in five are now local, so the median lies in the slow end of those, which is the stores' rounds. A write waits for the farther of two standbys, and the planner does not choose near ones. The mean and the bytes between sites were not measured.

**Two sites.** In the simulator (`BenchmarkTwoSites`) no cell closes. The outage is 0.60 s at the median and 0.64 at most if both go at once, and 0.54 and 0.88 if they go 0.25 s apart.
On real processes, two drills at a time on four busy cores, writes resumed within 0.6 to 1.5 s of the second loss in 29 of 30 trials, and within 2.8 s in one. The backup took a cut about 1.2 s later.

**What the model did not show.** Two callers of "both of the pair" lay outside it, and were found by reading. A gateway refused an unknown epoch on the word of two members, though the third alone can be a log source.
And `cell lost` called its list whole once two restarted members had shown their logs.

## A second reading

It found no lost write and no stale read. A third caller of "both of the pair" turned up: a restore waited only for the home and the first standby to index inherited history, though writes wait for the second too.

Lasting faults had only been run with one standby. With `-run Lasting -two-standbys`, no case of any family failed. Nor did 120 runs that lost two sites at a random moment of widening or narrowing close a cell that had a member left.

Two costs follow from the rules, and are not mended. Both figures are from the simulator, on five sites:

- **A power cut that leaves a site down** closes 36 cells of 60, against 24 with one standby. That is `each-report`: two restarted members that agree may both be on old disks.
- **A slow site stays the spare.** With 200 ms added each way, its cells left it, and were still on two sites eight minutes later. It answers its homes, so it is not lost, and its links bar it from a set.
