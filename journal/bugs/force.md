# A force was forgotten, and dropped writes that running stores held

**Found by** independent testers of the members and of the storage, on the programs. The gaps in `cell lost` were known from `force.md`.

## How it showed

| Case | Result |
|---|---|
| The chosen standby froze as a force was accepted | The command said that the work went on. The cell was stuck again, with nothing under way |
| After that, the old home returned with its whole disk | The next force chose the stale spare, and lost three deposits |
| The only copy of a deposit was on a standby that was still being filled | No form of the command kept it, though an older complete copy reached that tail |
| The old pair overtook a force | `cell lost` listed writes that were kept |
| One store's log was short and another's trimmed | `cell lost` gave the smaller count of unlisted entries, and exited with 0 |
| Only a copy that an earlier force had given up was running | A second force took it unasked, and undid the first |

## Causes

A force was one plan. The record said from its first moment that the loss had happened, and nothing took that back. Its marker stayed in the next pair's logs, and logs
are compared by their last entries. That is sound for an ordinary marker, which lies above every acknowledged write, and wrong for a forced one. And the chosen copy
had to be both log source and next home.

## The fix

- **A force stands** while `Forced` is above the epoch of the pair's marker. Each plan takes the most that the stores which are up hold, and never less than the operator accepted.
  A plan gives way if a store comes up with more. `stop` ends it.
- **Only a promotion loses anything.** If a verified member returns first, or the force is stopped, `Forced` goes back to the force before. Stores outside the next pair set nothing aside
  until then, and `cell lost` judges each list by the forces that were promoted.
- **A store cuts the marker of a failed forced plan from its log,** before it saves the record that shows the failure.
- **The source and the home are chosen apart,** as in any plan, with relays through further tails.
- A member that joins a forced plan loses its boot id in the record. Otherwise a verified tail that the plan had overwritten would pass for the truth once the plan failed.
  For a like reason two restarted members do not overtake a force: it takes the later log, and still wants its sign-off.

| Option | Verdict |
|---|---|
| Make the chosen copy the record's pair at once | Simplest, and every later step is ordinary. But it loses writes whose pair returns a second later |
| Keep the force in the members' state | Changes their format, and `recover` would forget it |
| Have the controller remember failed plans, and rank their markers low | A store may hold such a marker for any length of time, so the list has no bound |
| Cut the marker at the store | Chosen. An append of no entries already meant that on disk, so no format changed |

The store that an operator named is read from the events. If 8,192 later ones have pushed it out, the force takes the copy with the most.

A later tester of upgrades found that the first release's records have no `Kept`, which was read as "kept nothing", so a whole log was listed as lost. A force onto an empty copy now records 1/0,
and `cell lost` calls no write lost under 0/0.

## Tests

The simulator excused every loss in a forced cell, and its operator forced again each second, which hid a forgotten force. `TestForces` strands cells whose copies differ, and fails the stores of
each forced plan. It works out from the disks what the reachable stores hold between them, and its operator never repeats a force after the faults. 1,000 seeds made 1,800 forced plans, of which
1,164 were promoted, 93 joined two copies and 20 were overtaken. 1,500 more found one stuck for good: a named store had given up its tail, and an empty store that the record does not name sends no report. Another copy now stands in for it. The traces are `force_stands`, `force_tail`, `forced-abandoned` and `forced-tail`, and the lists have `TestLossesNameWhatWasLostAndNothingElse`.

Nothing on a request's path changed.

## A state beneath a gap

A review of this file's limits found lost writes in one. If no complete copy reached its tail, a copy with a gap counted as its state alone, though another store's log could carry that state on, perhaps into the tail.
With a state at 3, its tail from 7 to 12, and another store's log from 3 to 7, a force kept 3. The simulator's checker excused just that case.

Such a state now counts as a complete copy, once the truly complete ones have reached all that they can. A forced next home with a gap gives up its tail if that goes as far as the plan keeps, and then copies the source's log onto its state.
Otherwise it only relays, as before. The tail is first relayed to the source if the two logs meet, so it comes back. The example takes two plans, and keeps 12.

| Option | Verdict |
|---|---|
| Say in the record which next homes give up their tails | Changes a layout that members of ee73f9b decode. The record's `Kept` already decides it. |
| Fill the gap from the other log, beneath the tail | A log is only appended to, so it needs a new kind of write on disk |
| Always give the tail up | A copy could no longer relay a log that its state does not reach |

It costs up to one more plan for each piece, and no format changed. The checker's excuse is gone. `TestAForceCarriesAStateAcrossItsGap` has six cases, five of which failed. `TestAForceKeepsWhatAnyPiecesHoldBetweenThem`
draws the pieces, and passed 500 seeds. Both write the pieces to the simulator's disks, and the case was not staged on real processes.

## Not covered

- A store of ee73f9b drops its tail when a forced plan names it as the source.
