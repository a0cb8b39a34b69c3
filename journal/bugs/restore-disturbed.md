# A restore that was overlapped or interrupted

An independent tester of the operator's tools read four faults in `restore`. Each showed on a lab, with the other run's steps made at a chosen moment.

| What happened | Cause | Fix |
|---|---|---|
| One run opened a cell while a second, of another cut, was closing them. The second then opened 135 cells that it had wiped, which served as empty. | It took any open cell with data for a caller's, and undid its closing. | A cell that a restore has opened settles the cut. Nothing is undone then, and a rerun finishes that cut, wiping what the other run left. |
| A rerun without `--at` restored the cut that the operator had just abandoned. | It took the last closed cell's cut, and a change reaches the last cell last. | Cell 0 takes each step before the others, so it names the latest choice. While it is half wiped it names none, and the command asks for `--at`. |
| After an interruption and one write by a caller, the rerun was refused and cells stayed closed for good. | Only the run that had closed them could open them. | Any run that finds a caller's data opens them. Such data proves that no run has closed all, and so none has loaded any. |
| A backup that started while the logs were read ran beside the restore. | The setting was checked only at the start. | It is checked again once all cells are closed. A later backup takes no cut until all are open. |

A cut that mixed empty cells with restored ones was not produced: it also needs one store's uploads to lag for the whole restore.

A cell with nothing to load used to take no step between closing and opening, so two runs could each think that they held every cell. Now each cell confirms its owner after all are closed.

A lock in the controller would have kept runs apart, but it needs a rule for a holder that has died, and a new command in Raft. The cells already hold all that is needed.

**Cost.** Two round trips, and one more step for an empty cell. No format changed. **Test:** `TestRestoresThatAreDisturbed`.
