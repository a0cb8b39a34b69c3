# A restore returned a transfer that had completed

**Found by** an independent tester of the backups.

**How it showed.** Callers opened each payee 30 ms after they sent its transfer. After a restore and the manual's steps, a few of 200 payers had their money back, and their payees' acknowledged withdrawals waited for ever.

**Cause.** What is in flight at the cut lands as soon as the cells open, and meets its payee as that was at the cut. The steps took a key with a result for a payment that was done.
The manual admitted the opposite case, a returned transfer or fee that is now paid, and gave no remedy for it.

## Options

- Hold messages back until the operator has repeated the openings. Argued, and not built: it cures this script and not its kind. A payee that was frozen between two arrivals took one and returned the other, and no moment of release gives both endings. It also adds a step without which a restored cluster pays nobody.
- Let an operator overrule an ending. The ledger is append-only, and callers may have read the return.
- Correct by a further transfer, as a bookkeeper would. This needs only requests that exist, and leaves a trail. Chosen.

## The first fix: a step

A new step compares each transfer and fee with its first ending, and a table gives the correction for each of the four ways in which they can differ. The three exceptions are gone:

- A fee that was returned is left out when its payment is sent again.
- A payment whose money cannot be found gets an advance, so it is made. What is left of the advance at the end is the size of the loss, at a named account.
- An ending that no caller learned may still differ. Nothing records the first one, so the steps lead the operator to each such request.

**Cost.** The old key of a corrected transfer shows the other ending. The steps were a procedure, until [they became a command](../resend.md).

## Tests

`TestATransferThatHadCompletedIsPaidAfterARestore` has the case. Two more follow the steps on random trades of five accounts in three cells, with holds, fees, refunds, freezes, closings, late openings and a naming, and a cut at a random step:

| Test | Demands | Needed in 4,000 seeds |
|---|---|---|
| `TestTheStepsAfterARestoreBringEveryAccountBack` | Balance, held money and status are as before, with no advance | 806 transfers sent again, 847 sent back, 1,178 fees corrected, 1,684 returned captures |
| `TestAfterARestoreBalancesDifferOnlyByWhatCallersDoNotKnow` | With a quarter of the payments unanswered, unsettled or unrecorded, each difference is the sum of those and the advances | 456 advances |

All three fail without the new step. They do not reach the limit on a balance.
The tester's script has the old steps written into it, and so still fails. With the correction added to it, it passes on real processes.

## The second fix: the product does not decide

With the step alone, the key of a completed transfer still read `returned`, and its payer could spend the money twice.

Two histories share the cut: in one the payee opens and then the transfer lands, and in the other it lands first. The archive is the same, so a restored cluster that ends the transfer by itself is wrong in one of them. It can only wait for a caller.

| Option | Verdict |
|---|---|
| The receiver leaves the message for later | It holds up every later transfer between the two cells, those of the steps too |
| Try again every few seconds | Step 2 then pays the transfers that had been returned, which are more common |
| **The sender keeps a rejected transfer in doubt, outside the outbox** | Built. A repeat of the request sends it again, and a cancel of its key returns it. Step 3 already cancels just the right keys |

`Stamp.Restored` tells which messages are from before the cut. It began as an epoch, but a force raises a restored cell's origin, and would have put its ordinary transfers in doubt. Positions are not raised.
A timer returns what nobody has spoken for in 24 hours, so that an operator who skips the steps strands no money.

**Cost.** After a restore such a transfer is pending for up to a day. There is a new hot table, and an optional part of an account's row, which an earlier store refuses while it is there. A replayed transfer, a cancel and a timer each look one more row up.

**Tests.** `TestARestoreDoesNotReturnATransferThatMayHaveCompleted` and four more in `doubt_test.go`. In the same 4,000 random trades no completed transfer is now returned, where 806 were. `TestStepsThatComeADayAfterARestoreBringEveryBalanceBack` keeps the correction tested.
On real processes, the tester's script with the repeat added found 5 transfers in doubt. All completed under their old keys, and none of 600 balances differed. Without the repeat they stay pending, so the script as it was written still fails.

## What is left

A transfer that had been returned is paid if its payee was frozen or closed only after the cut. A fee can end otherwise in both ways.

By the argument above, the only cure is to wait there too. But the cut does not show which payees were about to be frozen, so every transfer in flight would wait for a caller, against the promise that they land. No request names a fee, so nothing could end its wait.
So this is a limit. `restore` lists what was in flight, and [`resend`](../resend.md) corrects the balances.

A force of one cell returns nothing that had read `completed`. If it is the sender's, the payee's cell repeats its verdict. If it is the payee's, the sender has settled, and the credit is among the writes that `cell lost` lists.

A tester of this fix found an exception: [a force that loses a resending](doubt-returned-though-paid.md).
