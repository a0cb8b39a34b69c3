# An upgraded gateway took withdrawn tokens until `finalize`

**Found by** a second reader of the roster (a model), on a gateway that had missed a file.

**Cause.** Nodes passed on only rosters, and only from version 2. A cluster that came from b12e7723 had just a signed list.

**Fix.** A folder keeps its kind of signature until `finalize`, and nodes pass on either kind. [The roster](../roster.md#before-finalize) has the options, the runs and what is left.

**Tests.** `TestAStoreKeepsAListUntilTheFirstRoster`, `TestOnlyTheCAsOwnListIsHeeded`, `TestWhatAForkedListWithdrawsIsRefusedInEitherOrder`.
