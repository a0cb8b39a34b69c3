# A payment got 413 with 45 legs in its payer's cell

**Found by** a tester, a model that had not written the code, on 068a7675. It was a lead, with no script.

**How it showed.** The manual allows 250 such legs, whatever the names.

**Cause.** The check weighs all legs together, and 1,000 of the longest to other cells use the whole allowance. The test had 250 only beside one other leg.

**Fix.** From version 3 on, any payment with up to 250 fits. A decision now writes its payer's account and day once, and not for each leg, which took the largest from about 6.2 to 5.6 MB. With the costliest spills, and other messages before it, that is 7.13 of 7.34 MB. A payment's debits are now all entered before any leg within the cell comes back.

**Tests.** `TestTheLargestPaymentsFitAnEntryAtEachStep`, `TestADecisionFitsAnEntryWhileABacklogForms`.
