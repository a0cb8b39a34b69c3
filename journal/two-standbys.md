# Two standbys, and moves that widen and then switch

**Modelled, and not built.** The product has one standby, and its planned moves seal first and fall back on joint service.
The rules below are in [the model](../spec/README.md#not-built-two-standbys-and-widening), each with a mutant. No time or cost of the product here is measured.

## The problem

Two sites of five lost together close a tenth of the cells, and those hold back every cut of the backup. The remedy is a third synchronous copy, for those who will pay for it.
That needs a way to change the size of a serving cell's set, and today's planned move is a poor one. It seals the cell before the next pair is ready, so its longest write is typically 0.35 s.
It also needs a second commit path for when the controller is lost half way, which [trims no log](bugs/long-joint-service.md).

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

`go test ./spec -run EachRule -v`, with `CELLGATE_LONG=1`, runs them all. `spec/unbuilt_test.go` has the bounds that print each trace.

## Options

| Option | Verdict |
|---|---|
| Commit on two of three | Loses a write if those two are wiped, and needs two reports for each failover. It also bends the first promise. |
| Keep joint service, and extend it to sets | Not modelled. It would wait for up to six stores, and keep both known issues. |
| Switch straight to `open` | The first idea. It breaks `stale-applied` in eight steps, and the record cannot name a marker that does not exist yet. |
| **Switch to a plan that serves, and promote afterwards** | Chosen. The invariants and five states stand, the marker is known at `promoted`, and the old marker is a sound floor until then. |
| Change only standbys without a seal or a marker | Not modelled. It would leave no write in doubt, and a lost standby of two might need no failover. It is a second mechanism, so measure the first before adding it. |
| Switch to an incoming store that has only a tail | `widened-complete`: the others trim, and one bad disk then loses a write. A failover may still take a tail, since it keeps the base. |
| A separate small model | It would have lacked tails, snapshots, disputes and held writes. Instead the pair became a list. The old searches and walks give the same counts of states and steps as before. |

## What the model does not show

- **Time.** "One round trip more" and "within 1 s" need the simulator and a lab. A write that is in flight at the switch is in doubt, and its gateway sends it again, so that write may pay more.
- **[A move that only gateways have heard of](bugs/only-gateways-hear-of-a-move.md)** is not cured by widening alone. Members now give gateways a route only once a store has reported the record. The old home serves until then, and afterwards answers with the new route.
- **A controller that has lost records.** `Leap.mayBePromoted` takes a set to change only when its markers are on disk. A widened record may now have a successor that one store of the next set can act on. This is the riskiest part that is left.
  `Dispatcher.checkStamp` likewise takes it that one of the pair knows of any later epoch that serves. So keep one old member in every next set.
- **`force`, the backup's cuts, and audits among three.** `spec/audit` still has one standby and a spare.
- **More bad disks than a set bears.** A set of two bears one, and so does a set of three until it has served. A cell also stays closed if its only surviving member is a tail.
- **Every state of a move and a failover together.** That search did not finish in 10 GB. One from just after a switch did, and walks cover the rest. They are weak on a long chain of faults: three mutants escaped them, which is why searches now have openings.
- More than three followers at once, so a set of three brings in one store at a time.

## A plan for building it

Each step leaves main whole. Nothing of two standbys can be reached before step 7, and steps 1 to 4 are worth having alone. Packages are under `internal`, and those of the controller under `controller/failover`.
Each rule gets its line in `tools/sim/mutate/mutants.txt` in the step that builds it.

| Step | Changes | Shown by |
|---|---|---|
| 1. Lists of one | `protocol/cell`: `Record`, `Plan` and `Route` get `Standbys` and `Members`. `store/replica`: `home.standby` becomes a list of senders, each with its lease and boot id; `flush`, `acked`, `ackedEarlier`, `confirmed`, `pulse`, `ready` and `describe` take the least. `rules`: `LogSources`, `latestLogs`, `CaughtUp`, `base`, `Forced`, `ToVouchFor` and `Undecided` loop. So do `health.PairFault` and `PairBroken`. | No trace changes. The benchmark is level. |
| 2. Formats | `CodeRecord` and `CodeRoute` carry the lists, a next set and the switch. `msg.HomeReport` has a view of each follower, and says when the cell may switch. `msg.Report` has the marker beside `Last`, and `Copy.marker` remembers it, since `markerInLog` is wrong after a trim. | Released folders, snapshots and archives open. |
| 3. Stores can widen and switch | `Record.Names`, `Copy.takeRoles`, `home.enterEpoch` and `resume` for incoming stores; `signal` reports at once. `joinPlan`, `home.flush`, `fence`, `trimLimit` and `feedSpare` treat a switched plan as serving. At `seal` the old home sends its release, with the cut that `follower.back` passes on today. | A trace for each rule. No controller makes such records yet. |
| 4. Moves use it | New `rules.Widen` and `rules.Switch`. `placement.startMove` widens; `MaybeTend` switches, or gives up when an incoming store is quiet. Widen only to a spare that is level, as writes wait for it. `Leap.promotable`, `mayBePromoted` and `Unhalted` count next sets. `CaughtUp` makes a source outside the set wait. `gateway/route` stamps a switched plan's own epoch, and its route is held back. Delete `replica/joint.go`, `sim/joint.go`, the `Joint` fields and `spec/joint.go`. | Both known issues' tests pass. The longest write of a move, old against new. |
| 5. Stores bear two standbys | `log.pass` waits for both. `hearRefusal`, `maybeSettle` and `checkOwn` take either. `askPair` and `checkStamp` ask each member. Extend `spec/audit` first. | Traces with sets of three. |
| 6. The planner | `place.Placement` keeps three stores, and the setting makes its spare a standby. `bestPlan`, `bestStandby` and `NextSpare` take three sites that reach each other, or else two. `chore` and `step` widen again. A set of three needs a spare for as long as a move fills one. | The simulator draws the setting, changes it, and loses any two sites. |
| 7. Users | `standbys` in `node/config`, which needs five sites, or four in a region; `lab up --standbys`; `standbys` in the status, and a finding for a cell on two sites; the manual. | Drills of all ten pairs. Both settings timed on the same traffic. |

Step 4 has a price. Joint service also carries an unplanned plan through the loss of the quorum, if the whole old pair can still be reached, as after a false alarm. Such a cell would wait for the controller.
Count those in the simulator before deleting it.
