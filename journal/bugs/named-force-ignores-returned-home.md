# A force onto a named store lost what a returning home held

Found by an independent tester of the core.

## How it showed

`cell force --store` chose a stale copy while the home was paused. The home woke before the plan was promoted, and its acknowledged writes were lost all the same. The manual says that nothing is.

## Cause

A forced plan gives way only to a way that the standing force allows, and a named force allowed only the named store's log.

## Fix

It now also allows the whole log of a verified member (`KeepsAll`). A named force is refused if such a log is in reach already, since the plan could take that store for its standby and overwrite it.
One side of a dispute does not count: the operator may have named another copy because of it.

Asking the planner for an ordinary plan was argued, and not built. It would take the forced marker for a log that reaches a verified tail, give the force up, find no plan, and go round for ever.

## Two leads of the same tester

- **`--if-epoch` did not pin the loss.** A stuck cell's epoch stays when a store goes down, so a force could lose more than its dry run had shown. A plain force is now refused if a store that sealed in this epoch, and holds more, is no longer up.
  That rests on the leader's memory, and an independent tester of the fix got past it with an emptied store, and with restarted members. So the command now needs `--keeps`, the dry run's last entry, and is refused if it would keep less.
- **A force ignores a kept state.** That is so, by reading, and was left. A kept state is a copy that its store has deleted, and may drop at any moment; it only saves copying. It has no log, and is in no report.

## Cost

None on a request's path.

## Tests

`TestAForceOntoANamedStoreGivesWayToAVerifiedHome`, and the trace `force_shown`.
