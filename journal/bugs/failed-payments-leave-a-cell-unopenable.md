# Failed payments left their payer's cell unable to open

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** While two stores were paused, one payer's 2,000 payments of 1,000 legs failed. The cell's next move never ended: `Open` passed the watchdog's second, and the cell was quarantined.

**Cause.** An entry could move 1,024 messages to their backlogs, on the guess that it sends no more than one payment's. One acknowledgement fails about ten, and each sends a release for every leg. So two million stayed above the low-water mark.

**Fix.** Each message that is sent may spill as much as it weighs, in any entry. Only catching up beyond that stops once the entry is large, by the store's own meter. The guess is gone. Such a queue no longer forms either: [a payer's legs are bounded](../payment-work.md), and so is what an `all` payment may wait behind.

The tester's script can no longer build the queue: with 429 taken for an answer, 3 to 5 of each 100 payments were accepted. The move then took 1.2 s, and no request failed.

**Guessed wrong.** I first halved every application's budget for an acknowledgement, to make room for the spills. A test of heavy returns then drained at half the pace. Only the wallet's is halved.

**Left.** A cell in which 068a7675 has left such a queue must still read it at its next move. Let it drain before the upgrade.

**Tests.** `TestOpenLoadsLittleHoweverManyMessagesAnEntrySends`, `TestFailedPaymentsLeaveABoundedQueue`, `TestADecisionFitsAnEntryWhileABacklogForms`.
