# `resend` made money, and exited with 0

**Found by** an independent tester, on real processes, before any release.

| The files | What it did | Now |
|---|---|---|
| A deposit of the cut had 500, and its line said 5,000 | Deposited 5,000 more under a key of its own, as a "correction" | Stops before any payment, and names the line |
| Two answered requests had one key and version, for 5 and for 7,000 | Sent the later line's | Refuses the line, as it does one whose answer has another amount than its body |
| A line of the cut had a token of another tenant, and only `version` of its answer | Paid it twice | Stops before any payment |
| A run left an advance, the cluster was restored again, and the missing deposit was found | Made the deposit, and kept the 987,000 without a word | Reports the advance |

**Causes.** Any other result under a key was taken for an earlier run's cancel or decline, which moved no money. A tenant was checked only against a whole answer, which the manual
does not demand. And the keys of advances and reopenings had the restore's name, so that no later restore could find them. A cut from the midst of a run thus also left a frozen account open.

**Fix.** A key that has made another payment stops the run. So does the same payment under another tenant at the answer's version, unless a line of that tenant, with another version,
accounts for it. That costs a read only for a missing payment whose version the ledger has reached. The numbered keys are the same after every restore, and the restore's name is in the reference.
To withdraw an earlier advance was rejected: it may have been written off, and the owner would then pay for the restore's loss.

**Tests.** `TestALineThatTheLedgerContradictsIsNotPaidAgain`, `TestEqualPaymentsOfTwoTenantsAreBothMadeThoughTheirVersionsShift`, `TestABadLineIsNamed`,
`TestAnAdvanceIsReportedAfterASecondRestore`, `TestAnAccountThatARunHadReopenedIsFrozenAgainAfterASecondRestore`.
