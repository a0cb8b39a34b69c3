# Regions

**Problem.** A hash chose every account's home, so four requests in five crossed to another site, and nothing kept data in a territory.

**Design.** A region is a run of cells and a prefix of ids. The id alone gives the cell, as before, so there is no directory to look up, replicate or fail over. The price is that an account never changes region.

| Choice | Instead of | Because |
|---|---|---|
| An application is handed the table, by `App.In` | One table for the process | The simulator and the tests run many clusters in a process. An application that cannot take it is refused, rather than mapping ids its own way |
| The table's hash is part of the cluster's id | A new check in each place | Folders and connections already refuse another cluster |
| CRC-32 within a region | The wallet's own hash | HAProxy and Go's standard library both have it |
| The operator lists `near` sites | The nearest by measurement | The controller knows no round trips, and every member must compute the same first placement |
| `sites` binds even the last resorts, and the cell waits | Borrowing a store outside | A copy that has left cannot be called back. `home` and `near` are only wishes |

A copy that is outside because `sites` has changed may still serve until it is moved. It may be the only one left, and using it places nothing.

## Measured

`bench [--regions] --users 20000 --rate 1000 --probe-every 2s --cut none --duration 10s --warmup 3s`, in three alternating pairs on three cores of a busy machine. With `--regions`, callers are at their accounts' home sites. Every check passed.

| ms | Median read | p99 | Median write | p99 |
|---|---|---|---|---|
| Without regions | 46.2, 45.3, 45.3 | | 110.2, 109.1, 108.0 | |
| With regions | 3.8, 3.6, 3.2 | 8.0, 6.9, 6.3 | 53.1, 52.1, 49.0 | 77.7, 76.1, 78.4 |

## What was guessed wrong

The simulator found that a drain could wait for ever behind a pair that had nowhere to move within its site. `TestADrainDoesNotWaitForAPairThatCannotMove` keeps the case.

## Details

- An application of your own has regions with appkit, or through `cellgate.Regional`, or if it sets `App.WithRegions` itself. With the first two, and with the wallet, all that a program sets on the App holds, and it may wrap any function or its argument. A `Parse` of its own must set `Command.ID`, or the wrong cell refuses its calls. An `Open` of its own must call `cellgate.RegionsOf`, as `wallet.Open` does, or no cell opens.
- A store that is starting, or still runs 7952cbfe, cannot tell whether it has a region's rows. That alone does not fail `--safe-to-restart`, so an upgrade goes on.
- A leader that hears of a newer roster which changes a region yields to a member that has it. Until one has, the region gets new copies only at sites that both allow.
