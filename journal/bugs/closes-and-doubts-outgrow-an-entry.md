# A close, a freeze or a repeat in doubt could outgrow its entry

**Found by** a review by a model, which named the cold reads, and then by counting each of the wallet's calls at its largest.

| Call | Fault | Fix |
|---|---|---|
| A change of status | It ended the expired holds of all 101 ledgers: over 7 MiB with long names, and so 413 | A freeze leaves other ledgers' holds to their timers. A close ends them until its entry is half full, and then gets 429 |
| A close | It searched 100 entries of each ledger that had transfers pending, with one fetch for each cold one | It searches 100 in all, fetches them together, and stops once it has found all that is owed |
| A repeat or a cancel of a payment in doubt | It decoded the decision and fetched a debit for each leg, so over 128 cold legs got 503. With long names, and other messages to spill, it did not fit | It decodes once, fetches 64 at a time, and gets 429 once its entry is half full |

After such a 429 the repeat goes on from there.

**Tests.** `TestAChangeOfStatusFitsAnEntryThoughEveryHoldHasExpired`, `TestACloseReadsFewEntriesHoweverManyPocketsAreSettling`, `TestTheDoubtsOfTheLargestPaymentEndInEntriesThatFit`, `TestTheColdDebitsOfLegsInDoubtAreFetchedTogether`.
