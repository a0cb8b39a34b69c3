# A store whose log had lost its records counted as a witness

Suspected while [the lost promotion](lost-promotion-loses-writes.md) was fixed, and shown on real processes by an independent tester of disk faults.

## How it showed

Three sites. With b cut off, a and c acknowledged deposits, and then lost power. Site a returned with its members' folders empty, and one zeroed sector in its store's log. The cells leapt on b's old record, and a balance of 2001 became 1.

## Cause

The records are in the log, and the controller's word for the disk is in the file `reservation`. Damage took the first and left the second, so the store was no more than an empty one and did not count as blank.

## Fix

`damaged-is-blank`: a start that finds its log damaged, or without any record, durably takes that word away before the damaged file can be dropped. A leader vouches for the store again once it has its records.

With `-holes` the model's damage may take the record, and leave all, none or an earlier image of the entries. Without the rule it loses an entry in 6 steps. With it there is no violation in 11,903,536 states, or in 100,000 walks.
Those outcomes include each that `recovery.isWhole` keeps. They also include an earlier log under the latest record, which it gives up, so that check is a precaution.

Taking the word away after the engine has opened was argued, and not built: the log's collector runs by then, and a crash could leave neither the damage nor the note.

## Cost

Until it is vouched for again, such a store and a missing one at another site hold a leap up. Damage that only shortens the log's end looks like a torn write, and is an old disk.

## Tests

`TestAStoreWithADamagedLogIsNoWitnessThoughItKeepsItsReservation`, `TestOpenTellsOfALogThatMayHaveLostRecords`, and the model's `TestEachRuleIsNeeded`. The tester's case now loses nothing, also where the deposits had reached the state.
