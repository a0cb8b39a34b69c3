# What a force keeps, and what it admits to

## It dropped the log

A force onto a copy that was older than the last pair kept only what the copy had *applied*, so that a write which never committed would not come back.
But a restart undoes all that was applied since the last flush. 29 accounts that were spent to 0 had 1,000 again. A copy cannot tell its committed
entries from the rest, as the commit position is not on disk, and putting it there would add to every write. So a force now keeps the whole log, and warns that
its end may never have been acknowledged. That is what `outcome_unknown` allows anyway.

The simulator missed it because it excuses every loss in a cell that was forced, and no test compared what was kept with what the copy held.

## It left no trace

Lost entries left a returning store in five ways: overwritten, replaced by a tail, replaced by a snapshot, discarded as diverged, or erased because the store
had no part. Only one of them logged anything, and only if the entries had been applied.

| Option | Verdict |
|---|---|
| Catch each way out | Five places, and three do not know where the histories part. |
| Compare a kept state with the live one | Finds trimmed entries too, but reads two whole cells, and says nothing until someone asks. |
| Put the last kept entry in the record | Chosen. One check, where a copy learns a record, before any of the five can happen. |

The store writes the list before it saves the record. A restarted copy trims nothing until it has a role, or an old log could go first. The record's
`Stuck` byte became flags, so records without a force are encoded as before.

The list has only what the log holds: entries trimmed earlier are counted, and not listed. `bugs/cell-lost.md` has what was done about that, and about a copy that is away through three forces.
A force that the old pair's return overtook listed writes that were in fact kept, until `bugs/force.md`.

## Verify

Lost withdrawals leave books that add up, so no audit can find them. `verify` therefore reports the force itself until it is signed off. It also called a total exact
when it had counted a stale spare of a closed cell (500,000 against a true 471,000); a cell now counts as vouched for only if its verified home gave a mark.

During a drain, 2 of 3 runs ended `partial`. It waited 10 s for a spare that was still being filled, and meanwhile the move erased other copies that it had yet to roll
forward, once the one that was to count a cell. It now leaves out spares that a planned move is filling, returns to slow copies instead of waiting for them, and
lists a third copy that a move took away as `moving`. If a move leaves a cell with fewer than two, it runs again.

## A copy that cannot be read

Keeping damaged copies, and keeping a forced copy's log, were built apart. Together they made a force choose a damaged copy, since that holds the most.
The force was accepted and recorded as a loss, the cell stayed closed, and a second try chose the same copy. Reports now say that a copy is unsound, and a force
passes over it (the trace `force_unsound`).

## Rare cases

- If one of the pair returns first without having restarted, nothing is lost, even if `--store` named another.
- A force is refused while the spare is down and may hold committed entries that the pair lack, and while a store has a later state that it has erased or set aside, which `cell revive` puts back. It is also refused while no cell has served since the members started and a store is missing, since that could be the last to know of a restore.
- A payment in the mode `all` makes its lost legs again by itself, within a minute, if the cell still has its start or its promise. The wallet's lost writes are rows of `activity`, so they include holds and changes of status. If the default currency was being named, name it again: only the name that other cells have is taken.
- `cell lost` exits with 4, and says why, if its list may be short. That happens while a store is away, and unless the old home and each standby have shown their logs, or one that never restarted. It also happens if a lost write has no row, such as a cancel or an opening with 0. If nothing shows whether an old log was kept, its last writes are listed as `unsure`.
- Repeat the request of a lost `transfer_resent`, and that transfer ends as it did before.
