# After a restore and a force, a transfer could be both paid and returned

**Found by** an independent tester of [transfers in doubt](paid-transfer-now-returned.md). It was never released.

**How it showed.** A transfer in doubt was repeated, and completed. A force of the payer's cell lost the repeat, so it was in doubt again, and 22 of 22 were paid twice.
The first fix had the payee's cell remember what it had paid. A cancel, or the timer, still gave the payer the same money back.

**Cause.** Two cells could each end the doubt: the payee's by paying, and the payer's by returning.

## Options

| Option | Verdict |
|---|---|
| List lost resendings in `cell lost`, for the operator to repeat | Built first, and kept. It needs one of the old pair, and an operator who is quicker than any caller's cancel |
| Ask the payee's cell only if the payer's has been forced | Two paths, of which one hardly ever runs. `Stamp.Rewound` is true of every restored cell anyway |
| **Only the payee's cell decides** | Built |

## Fix

A cancel or the timer now sends a message too. The payee's cell keeps its ruling on each round of appeals, and repeats it, so a force of the payer's cell changes the ending in neither direction. A repeated rejection counts for no money, so the books balance again once the transfer has ended.

The tests found three more faults on the way:

- A second force could bring back a resending that the payee's cell had passed over. It was returned, though its successor had been paid. It is now sent again.
- The payee's cell knew a transfer by payer and key. Keys never expire, but a force that loses a debit frees one, and after another restore the new transfer counted as paid. The debit's mark is now part of its name.
- `verify` took a second resending for settled while it was in flight, and could call the books faulty.

**Cost.** A cancelled transfer comes back a round trip later, and not while its payee's cell is closed. The rulings have a new table, and an appeal is a few bytes longer. Other transfers are as they were.

**Tests.** `TestAForceThatLosesTheEndOfADoubtDoesNotChangeIt` and `TestASecondForceThatBringsAnUnsentEndBackMakesNoMoney` each try nine pairs of endings, of which five failed. `TestAKeyThatIsUsedAgainIsNotTakenForPaid` and `TestADoubtOutlastsFurtherRestores` have the last two faults.
On real processes, the tester's script was made to cancel every other transfer after the force. Before, those 10 were returned and `verify` said `faulty`. Now all 23 complete, and the accounts add up to what was paid in.
