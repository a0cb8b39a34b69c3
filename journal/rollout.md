# Rollouts

## The problem

An operator's trial of b12e7723 gave a build whose main write panics all 52 of a store's cells, and 19% of requests failed. A loop of restarts took 39 to 99 s for each store, and 7 minutes for 15 nodes.

## Where the time went

One store of an idle lab of five, by the findings of `status`: 1.0 s to hand its cells over, 0.1 s to start, 3 s of probation, **27 s of failback** (102 cells at 4 a second), and 1.1 s for `--safe-to-restart` to have fresh word.
