# A failed payment named only one of its legs at fault

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** An `all` payment had a missing payee and a frozen one. Only the first had a `reason`, so a caller needed a new payment for each bad payee.

**Cause.** The first refusal wrote the decision, which never changes. Later ones were dropped.

| Option | Verdict |
|---|---|
| Fail at once, and add reasons as they come | A caller who waits would still be told of one |
| List the refusals in the poll's row | That row is written at each answer: 3 MB for a file of wrong ids |
| **A row for each refusal, until all have answered or the time is up** | Chosen |

**Fix.** That, from version 3 on. A home of 068a7675 would see that all had answered, and pay. `spec/payment` has the rule `refusal-stays`.

**Cost.** A doomed payment holds its money until the slowest payee has answered, or for 10 s.

**Tests.** `TestAFailedPaymentNamesEveryLegAtFault`, `TestARefusedPaymentWaitsNoLongerThanAnyOther`, `TestNoRefusalIsKeptBeforeV3`, `TestTheAuditMissesAFault`.
