# A payroll to wrong ids got its cell-mates' transfers refused

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** One account sent `each` payments to 1,000 ids that do not exist. During them and for 15 s after, 63% of its cell-mates' transfers got 429.

**Cause.** To find its debit, each return decoded the decision of all 1,000 legs. Each entry also sent that row to the standby.

| Option | Verdict |
|---|---|
| Keep the decoded decision for one call | An acknowledgement has about four legs of a payment, so 256 entries would each still carry 8 KB |
| A row for each leg | 1,000 more rows for ever |
| **A leg's message names its debit** | Chosen, from version 3 on. It is about three bytes, and only while the leg is in flight |

**Fix.** That, and the [bound on a payer](one-payroll-shuts-out-cell-mates.md). For an older message the decision is skimmed as far as its leg. None of the cell-mates' 353 transfers is now refused.

**Tests.** `TestAStepAboutOneLegCostsOneLeg`, `TestAPaymentsWorkGrowsInLineWithItsLegs`, `TestALegThatWasSentBeforeV3ComesBack`.
