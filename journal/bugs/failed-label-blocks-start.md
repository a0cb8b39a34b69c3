# A failed call in `backup start` left a place that the rerun refused

**Found by** a tester of the backups, as a lead.

**Cause.** If the label's put took effect but its answer was lost, or if the claim could not be removed afterwards, the command failed and left a label. The rerun took that for another cluster's archive.

**Fix.** After a failed put the label goes with the claim. That is safe, since no rival writes one while the claim is there. A claim that stays beside a good label is no error, and goes if the archive is abandoned.
If the removal fails too, the error names what to remove. Taking over a bare label is no option, as it may be that of a cluster which has yet to make its first cut.

**Tests.** `TestAFailedCallLeavesAPlaceThatCanBeUsed`, `TestWhatAFailedCreationLeavesIsNamed`.
