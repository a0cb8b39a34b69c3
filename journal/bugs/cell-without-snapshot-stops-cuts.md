# A lost cell with no snapshot stopped every cut

It was a known gap of partial cuts: no other cell's later writes could be restored.

**Cause.** Even a partial cut demanded a snapshot of every cell.

**Fix.** Such a cell keeps its part in the last cut that has one, or is left out. A restore leaves it closed until it is given up. [Partial cuts](../partial-cuts.md#a-cell-with-no-snapshot) has the options.

**Tests.** `TestACellThatNeverHadASnapshotHoldsBackNoOther`, `TestACellThatTheArchiveLacksStaysClosedUntilItIsGivenUp`.
