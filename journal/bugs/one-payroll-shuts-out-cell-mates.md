# One account's payrolls shut out its cell-mates

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** Twenty callers of one account sent `all` payments of 1,000 legs for 25 s. Of 855 that were accepted, 105 were paid, though every payee was up. From 25 s after the last, 91% of its cell-mates' payments were refused, failed or stayed pending.

**Cause.** The only bound was 25,000 messages for each of 255 cells. Later polls waited behind the earlier ones' messages until their time was up, and so did the cell-mates'.

**Fix.** An account and its pockets may have [5,000 legs under way](../payment-work.md#a-payers-share). An `all` payment is also refused if it would wait behind over 15,000 messages. The same callers now get 220 payments accepted, all are paid, and no cell-mate's request fails.

**Cost.** One account pays about 9,000 legs a second in the mode `all`, and 17,000 in `each`, where that mode reached 70,000 by filling its store.

**Tests.** `TestAPayerWithManyLegsUnderWayIsRefusedAlone`, `TestAPollCountsInFullUntilItsLastCreditOrReleaseIsSettled`, `TestLegsForAStuckCellDoNotKeepAPayerFromTheOthers`, `TestFailedPaymentsLeaveABoundedQueue`.
