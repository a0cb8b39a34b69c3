# A surge of payrolls collapsed the cluster for minutes

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** For 25 s, 300 callers sent `all` payments of 1,000 legs from 200 accounts, to three stores with a core each. From 25 to 55 s after the last, 63 to 81% of a load of 200 requests a second failed, and cells failed over.

**Cause.** Accepting such a payment takes a few milliseconds, and finishing it about 100. So no queue formed in front of a store, and nothing was shed, while two million messages gathered behind it. Polls ran out of time, and each sent 1,000 releases. After 30 s each promise sent an inquiry, and each inquiry decoded all 1,000 legs.

**Fix.** A store counts the unsettled messages of its costly writes, and refuses more of them at 6,000 a core. An inquiry reads the poll, or one leg of the decision and its debit. [A payment's work](../payment-work.md) has the options and the figures.

**Guessed wrong.** I expected a bound for each payer to be enough. With it alone the stores took 654 payments in the first 5 s, and 16% still failed afterwards, in a run that shared its cores with tests.

**Tests.** `TestAStoreTakesNoMoreMessagesThanItCanSettle`, `TestABurstOfLargeWritesIsCutShortWithinATurn`, `TestMessagesForAStuckCellLeaveRoomForOthers`, `TestAHomeCountsACostlyWritesMessagesUntilTheySettle`, `TestAStepAboutOneLegCostsOneLeg`.
