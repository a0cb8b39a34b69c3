# `resend` made money, or lost payments

**Found by** an independent tester, on real processes, before any release. The first four exited with 0.

| The files | What it did | Now |
|---|---|---|
| A deposit of the cut had 500, and its line said 5,000 | Deposited 5,000 more under a key of its own, as a "correction" | Stops before any payment, and names the line |
| Two answered requests had one key and version, for 5 and for 7,000 | Sent the later line's | Refuses the line, as it does one whose answer has another amount than its body |
| A line of the cut had a token of another tenant, and only `version` of its answer | Paid it twice | Stops before any payment |
| A run left an advance, the cluster was restored again, and the missing deposit was found | Made the deposit, and kept the 987,000 without a word | Reports the advance |
| Four runs at once had 400 payments and none of their deposits | 15 were declined and made under other keys, 3 were lost, and 5 of 30 balances were wrong | None, and all 30 are right |

**Causes.** Any other result under a key was taken for an earlier run's cancel or decline, which moved no money. A tenant was checked only against a whole answer, which the manual
does not demand. And the keys of advances and reopenings had the restore's name, so that no later restore could find them. A cut from the midst of a run thus also left a frozen account open.
A run also took an advance for made when its key had another run's, which had been spent.

**Fix.** A key that has made another payment stops the run. So does the same payment under another tenant at the answer's version, unless a line of that tenant, with another version,
accounts for it. That costs a read only for a missing payment whose version the ledger has reached. The numbered keys are the same after every restore, and the restore's name is in the reference.
After each advance a run reads the account again. Overlapping runs still advance more than is needed, and take it back, so their reports can overstate it: up to 6,382 for 3,496.
To withdraw an earlier advance was rejected: it may have been written off, and the owner would then pay for the restore's loss.

**Tests.** `TestALineThatTheLedgerContradictsIsNotPaidAgain`, `TestEqualPaymentsOfTwoTenantsAreBothMadeThoughTheirVersionsShift`, `TestABadLineIsNamed`,
`TestAnAdvanceIsReportedAfterASecondRestore`, `TestAnAccountThatARunHadReopenedIsFrozenAgainAfterASecondRestore`, `TestARunMakesEveryPaymentThoughAnotherTakesTheKeyOfItsAdvance`.
