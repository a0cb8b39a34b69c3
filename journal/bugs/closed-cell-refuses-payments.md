# One closed cell got unrelated payments refused

**Found by** a tester, a model that had not written the code, in the first [admission of payments](../payment-work.md). That was never released.

**How it showed.** The platform's cell was closed, and 1,700 transfers a second paid it a fee. After 15 s, 17% of the 20-leg payments between other cells got 429, with the stores 43% busy.

**Cause.** A home knew only how many messages were pending in all. It guessed that an eighth more of them were stuck every 2 s, so about 16 s of the fees passed for unsettled legs.

**Fix.** A machine may count its messages for one cell, as a `cellgate.CountedOutbox`. The wallet and appkit do. A home leaves out those for a cell that is closed, or has settled none for 4 s, until it is open and has caught up. The guess is gone.

**Guessed wrong.** The first try passed its test and changed nothing. A dead cell that is held still counts as serving, and the wrapper of a machine with timers hid the new method. The test now has both.

**Result.** None is refused.

**Cost.** One more optional interface. While cells are closed, a home with recent payments adds up their queues in each turn.

**Test.** `TestMessagesForAClosedCellDoNotPassForACostlyWrites`.
