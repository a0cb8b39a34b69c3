# Polls of large payments got other accounts' deposits refused

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** 3,000 callers read the status of 1,000-leg payments. Of 300 deposits a second at that store, 8 to 25% failed.

**Cause.** A status was charged as one balance, and looks up every leg. Stores divide their time by those charges.

**Fix.** It is charged as a page of 1,000 entries, and takes its turn among a gateway's pages. No deposit now fails. A gateway cannot know the number of legs, so in an overload a checkout's status is refused as early as a payroll's. A wait is not.

A wait had a like fault, which a review by a model pointed to. Its home kept the key of every leg before the first unsettled one, so 60 waits for a stuck leg could fill the room for all the cell's waits. It now asks the outbox's memory where to look, and keeps four keys.

**Tests.** `TestAPaymentsStatusIsChargedAsAFullPage`, `TestAWaitForAPaymentWatchesFewRows`.

## Still open

A lookup or a cancel of a payment's key also answers with all the legs, and is charged as that of a transfer. To charge every lookup as a page would refuse them just when callers need them. The cure is a second request, at its own cost, once the first has found a large payment.

Under the same flood of lookups, and of cancels, none of 9,000 deposits failed, but the two gateways were full before the store. `TestALookupIsChargedForThePaymentThatItFinds` is expected to fail.
