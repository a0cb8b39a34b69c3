# One store's clock stopped or misdated the cuts beside a closed cell

Found by an independent tester of the cluster's time, before its release.

## How it showed

A cell was closed while its home lived, and that store's wall clock was 30 days off. The guarantees say that no store's clock misdates anything.

- Slow: no cut was made, and the backup was 19 s old and ageing.
- Fast: the cuts were dated 30 days ahead, so `--at` with the present time chose one from before the cell closed, and lacked an acknowledged deposit.

## Cause

Marks had moved to [the cluster's time](../cluster-time.md), but the uploader had not. It compared a mark's time with the machine's clock to see that a cell stood still, and dated the standstill by that clock too.

## Fix

The uploader asks its store for the time.

## Tests

`TestCutsBesideAClosedCellGoByTheClustersTime`.
