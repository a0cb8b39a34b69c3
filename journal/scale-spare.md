# A warm spare, or tail-first standbys alone

## The problem

A cut leaves 102 cells in need of a new standby. A tail-first standby needs no copy to start, so is a third copy worth keeping?

## What was built

`cd24e03` places no spares and builds none. Both were run with 1 million users, 10 million entries and 10,000 requests/s, on ten cores of
a shared machine.

| | Warm spare | Tail first alone |
|---|---|---|
| Write outage | 0.60 to 0.63 s (three runs) | 0.64 and 0.66 s |
| From the cut until every stopped cell has two whole copies | Under 0.8 s | 4.4 and 5.0 s |
| State on each store | 540 MB | 360 MB |
| Log written in 20 s | 6.2 MB | 4.3 MB |
| Stores' CPU when steady (one run each) | 3.08 cores | 3.20 cores |
| Surviving stores' CPU in the three seconds after the cut | about 10% more | about 30% more |

The guess was that the spare would shorten the outage and cost CPU. Neither shows: the tail is as quick, and at this rate applying a
third copy is lost in the noise.

## Decision

Keep the spare, for the second row. Without it, everything acknowledged before the cut has one live copy until the refill ends. That
time grows with the history: these cells are 3.5 MB each, and at 400 million entries they are forty times that, so the same rate
would take about three minutes. The refill also starts just when the survivors take on a quarter more load. The price is half as
much disk again.
