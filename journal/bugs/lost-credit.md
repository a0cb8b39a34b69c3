# `verify` called a lost credit `partial`

**Found** in a review of the documented limits. A force lost a credit whose transfer the sender had settled. After the sign-off `verify` said `partial`, and advised running it again, until the next transfer between those two cells.

**Cause.** A receiver that has lost its newest credit has the same state as one that was read just before the credit. `verify` reads all cells at nearly one instant, and could not tell which it had.

**Fix.** The audit names such receivers in `Books.Reread`. `verify` reads them again, and passes that summary as `Summary.Later`. The receiver committed the credit before the sender settled it, so a later state lacks it only if it was lost.
The second reading counts only if the cell is serving and its home is verified: a home that has just opened may have yet to apply the credit.

| Option | Verdict |
|---|---|
| Have the acknowledgement carry the receiver's mark, and the sender store it | One reading would do. But it changes a message that ee73f9b decodes strictly, adds to every settlement, and says nothing of credits lost before the upgrade |
| Call any such skew a loss if the cell was ever forced | A false `faulty` whenever a store misses the instant |
| Compare wall clocks | They may be wrong by hours |
| Run the whole of `verify` twice | Reads 256 cells for the sake of one |

The first test of this bug never committed the settlement, so it lost no credit, and it asked for a verdict from one reading, which no rule can give.

**Cost.** A run that meets such skew reads those cells twice. **Tests:** `TestALostCreditIsAProblemAtOnce`, `TestAReceiverThatWasReadEarlyHasLostNothing` and `TestASecondReadingTellsALostCreditFromALateOne`.
