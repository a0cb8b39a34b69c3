# Where cells belong, and how they get there

## The problem

A lost site's cells must fall evenly on the other four, or one survivor takes twice its load at the worst moment.
Afterwards, and whenever an operator adds or drains a store, cells must reach their places with little copying, at three
sites throughout, and without showing in the 99th percentile.

The numbers here are from the traces in `internal/failover/testdata`, which run the real controller logic against
puppet stores in simulated time. A puppet copies a cell in 1 s. The rejected options were reasoned about, not built.

## Sites by formula, stores by quota

- Hashing cells onto stores needs no state, but with only 256 cells its shares vary by about a seventh between sites,
  and far more between stores.
- A solver over all stores could weigh sites by size, but a lost large site would then overload the small ones.
- Chosen: a formula gives each cell its sites, and every run of 20 cells has each ordered pair of sites once in each
  pair of roles. Within a site, a cell keeps its store up to an even share. Tests show every role even to within one
  cell, and that adding a store to a site of 1 to 20 copies cells to the new store only.

The formula ignores round trips, which the configuration does not know. Pairs that avoid the longest link would shorten
the slowest write and the slowest failover, at the price of that evenness: see [the outage](outage.md).

## One wanted placement, one way to reach it

Failback, move, drain, add and rebalance could each be a job with stored progress. Instead they all edit one table, and
the leader compares each record with it and takes the next step. There is no job to resume after a crash, and `stop`
only has to copy the records into the table.

A record has one spare, so a new store can come in only by displacing it. To move a home within its site, the short way
is to make the new store the spare and switch. That leaves the cell at two sites meanwhile, and copies it twice, since
the displaced spare must be rebuilt. The chosen way first switches the outgoing store to be the spare, then replaces it,
then switches back. It costs a second pause, and makes one copy: adding a second store to a site took 102 switches and
76 copies, in 24 s.

An evacuation does not edit the table. It puts the site last in each cell's order, so its stores become spares. That
took 103 switches, no copies and 11 s, and restoring the site needs no copies either. The price is that the cells' third
copies stay at the evacuated site, until it has been down for a minute.

## Pace

A switch holds one cell's requests for about 0.3 s. Eight at a time would finish a site in about 10 s, but hold 1% to 3%
of all requests, which sets the 99th percentile. One every 250 ms holds about 0.5%, and returned 103 cells in 26 s. That
pace is from this arithmetic; the effect on latency was not measured here.

## What the traces caught

When two sites returned after more than a minute, four cells replaced the spare that had just come back, because their
homes still reported it as long silent. A home's word against a spare now counts only once that store is past its
probation.
