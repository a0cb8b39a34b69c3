# A survivor with slow syncs was never used

Found by an independent tester of strained machines.

## How it showed

One store's syncs took 1.5 s, and its partner's site was killed. Their 25 cells went round `catching_up` and `isolated` for as long as the disk was slow.

## Cause

A write that had waited 2 s made its store count as not up. That ended the only possible plan, and the next needed the same syncs again.

## Fix

A store whose work has waited 2 s now only *lags*. Its pair, or a plan with it, is given up only for a sound one. It counts as stopped after 8 s, or twice the longest wait that it has lately got through, up to 15 s.

The first attempt kept the verdict at 2 s until the store had been seen to finish a slow sync. That passed the test, but the simulator showed two more faults. A pair of two slow stores was isolated at its first sync, with nowhere to go. And in a cluster of slow disks cells were moved from one slow pair to the next, at 10 s a move. So a pair that works at its disks' pace is left only for one that is twice as quick.

The cost: where no sound pair exists, a disk that really hangs is given up after 8 to 15 s, and not 2.

## Tests

`TestACellReopensOnASurvivorWithSlowSyncs`, the drill `slow-survivor`, and [the simulator](../single-machines.md).
In the tester's script, the longest gap is 14 s, and 6.7 s with two slow stores.
