# Timers by a cell's age

A hold must expire with no request, never early, and whatever a wall clock does. A million open holds must not lengthen a failover.

## Where timers live

| Option | Verdict |
|---|---|
| A heap in the machine, rebuilt as it opens | A failover would read every timer |
| A wheel of linked lists in the application's rows, read by key | Needs no scan, but a cancel rewrites its neighbours, and each application would carry it |
| **Rows of the layer, ordered by due age, and one row with the age, the count and where to look next** | Chosen. A new home reads that one row |

`SetTimer` is a plain function over `kv.Tx`, so it works in tests and seeding with no store. The keys sort just beneath the application's, so backups and restores took them by moving one bound.

The bound on where to look is written before the timers that it found are fired. Written after, it could overwrite an earlier bound that one of them had set.
Written past them, it would orphan those whose entries were then lost.

## The age

A home adds its own monotonic time to the last age in the log. Putting the age in every entry would cost every request, so only entries that touch timers write it, and one more every 5 s while any is set.
A move then loses up to 5 s. We began with 20 s, and saw by reasoning that a cell which moved every 15 s would never age.
The price is at most 51 entries a second for the cluster.

Any fixed gap has that fault: with a move every 2 s, a timer of 10 s never fired. So a new home also writes the age whenever the part not yet written is half of its term, at about 0.25, 0.5, 1, 2 and 4 s.
That is five more entries for each move of a cell with timers. Having a standby count on from the last age that it received would lose nothing in a move, but would in a restart, and was not built.

The count is exact, at the cost of a lookup for each set and cancel. Keeping only the latest due age would have had a cell go on writing for 31 days after its one hold was captured.

A restore must not keep the empty cell's running age, which may be past the archive's timers (`TestARestoredTimerGoesOnFromTheArchivesAge`).

## Measured

In a lab of five stores on three shared cores, at 0184dfb9. Lateness counts from when the request was sent, and includes two round trips and a poll.

| 64 holds | Least, median and most late |
|---|---|
| Calm | 0.24, 0.46 and 0.80 s |
| A site cut off meanwhile | 0.24, 0.62 and 5.52 s |
| Restored into a new lab, 5.5 s after the backup had stopped | 9.4, 9.8 and 10.3 s |

| Open holds | From a site's cut to a write in each of its 51 cells, in three runs |
|---|---|
| None | 0.47, 0.61 and 0.88 s |
| 1,000,000 | 0.46, 0.58 and 0.63 s |

A million timers falling due together were not tried. By arithmetic they take 6 s, at 640 a second for each cell.

## In appkit

A timer that fires becomes a message to its own id. Retrying the timer itself would have spared the cell's other ids a failing receiver, but that failure would have shown nowhere.
As a message it shows as `messages_stalled`.

## Details

- Many timers that fall due together fire as fast as a fifth of a core allows, or 640 a second on a busy store; with `cellgate.Overdue` and `Unfired` a query or a write has its own fired first. A cell that moves every second ages at half speed.
- With appkit a timer's message goes from the cell to itself, so a receiver that fails it holds up the messages of all that cell's timers.
