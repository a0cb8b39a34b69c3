# Verifying a live cluster

## The problem

Copies can only be compared at the same log position, and under traffic no two are at one for long. The money only adds
up exactly if the 256 cells are read at positions that agree on every transfer. A store's view of a copy is at whatever
entry its last flush reached, and opening one waits for the disk.

## Options

Only the last was built. The others were reasoned about, and not measured.

| Option | Why not |
|---|---|
| The home appends an audit entry, and each copy takes its view on applying it | Every apply must look for the entry and split its batch there. The write buffer changes in place, so the worker would wait for a flush. It adds to the log's format, and cells are still read at different moments. |
| Each copy stops applying at an agreed position until its view is open | A home that stops applying stops answering. |
| A running hash, updated at each apply | It costs every write, needs a read of each old value, and vouches for the log rather than for what is on disk. |
| Pause transfers for a moment, for a consistent cut | Exact whatever the clocks do, but a tool that dies midway has then touched traffic. |
| **Open views anywhere, agree on a target afterwards, and lay the log's entries up to it over each view** | Chosen. |

The chosen way adds nothing to the write path, the log or the storage engine. The log is already kept for minutes, so
the entries are there. Its cost is memory for the changes between view and target, which is capped at 256 MiB a store.

Since the target is chosen after the slow part, all cells can have theirs from one instant. The tool reads each store's
monotonic clock through its quickest answer, so no wall clock is trusted. A credit commits at least a round trip after
its debit, which leaves 30 ms for error in the lab. A miss is detected by `wallet.Reconcile`, and reported as not exact.

Orders go through a member, which checks the admin token. Stores take them only from a controller's certificate. The
stores' metrics port would have been less code, but it is optional and plain HTTP, and the token would have crossed it.

## Measured

On a lab of 100,000 accounts and 1 million entries (768 copies, 6.3 million keys, 326 MB), with other jobs holding the
32-core machine at a load average of 130 to 190:

| Traffic | Result |
|---|---|
| None | Sound, in 10.2 s |
| 3,000 requests/s | Two runs, both exact, with 26,530 and 21,286 in transit. No request failed. |
| 2,000 requests/s, and one copy swapped for another history's | Faulty, in 11.1 s, naming the cell and the store |

`TestPlantedFaultsAreFound` changes one bit in one copy of a cell, which the digests catch, and in all three of another,
which only the audit of the ledgers can.

Its effect on latency was not measured, as the machine was too busy to tell. Nor was it run at 40 million users.

## Guessed wrong

- The pacer first rested in proportion to all the time that a step took. An empty lab then needed about 30 s, as each
  view creates a database and the waits for its syncs were paid for three times over. A step now earns rest for 8 ms at most.
- The money is counted in one copy of each cell, to save two thirds of that work. With the swapped copy that was the odd
  one, which gave twenty ledger problems that the home did not have. The output now says which copy was counted.

## Details

- `--all` reads all of history again, the stores' logs, the members' files, and every place of cold history, mending one from another. Each store spends `--cpu` percent of a core (25, or up to eight cores while idle) and 256 MiB.
- A copy that a planned move is filling is waited for, up to 10 minutes.
- `partial` (exit 4): nothing is wrong, but a copy was down, busy, stalled for 30 s, refilling or over 10 s behind, a place of history did not answer, or a store missed the instant, or at `--all` a member did not answer. Run it again, or when traffic is light.
