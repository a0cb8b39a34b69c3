# A restore returned a transfer that had completed

**Found by** an independent tester of the backups.

**How it showed.** Callers opened each payee 30 ms after they sent its transfer. After a restore and the manual's steps, a few of 200 payers had their money back, and their payees' acknowledged withdrawals waited for ever.

**Cause.** What is in flight at the cut lands as soon as the cells open, and meets its payee as that was at the cut. The steps took a key with a result for a payment that was done.
The manual admitted the opposite case, a returned transfer or fee that is now paid, and gave no remedy for it.

## Options

- Hold messages back until the operator has repeated the openings. Argued, and not built: it cures this script and not its kind. A payee that was frozen between two arrivals took one and returned the other, and no moment of release gives both endings. It also adds a step without which a restored cluster pays nobody.
- Let an operator overrule an ending. The ledger is append-only, and callers may have read the return.
- Correct by a further transfer, as a bookkeeper would. This needs only requests that exist, and leaves a trail. Chosen.

## Fix

A new step compares each transfer and fee with its first ending, and a table gives the correction for each of the four ways in which they can differ. The three exceptions are gone:

- A fee that was returned is left out when its payment is sent again.
- A payment whose money cannot be found gets an advance, so it is made. What is left of the advance at the end is the size of the loss, at a named account.
- An ending that no caller learned may still differ. Nothing records the first one, so the steps lead the operator to each such request.

**Cost.** The old key of a corrected transfer shows the other ending. The steps are still a procedure, with no tool.

## Tests

`TestATransferThatHadCompletedIsPaidAfterARestore` has the case. Two more follow the steps on random trades of five accounts in three cells, with holds, fees, refunds, freezes, closings, late openings and a naming, and a cut at a random step:

| Test | Demands | Needed in 4,000 seeds |
|---|---|---|
| `TestTheStepsAfterARestoreBringEveryAccountBack` | Balance, held money and status are as before, with no advance | 806 transfers sent again, 847 sent back, 1,178 fees corrected, 1,684 returned captures |
| `TestAfterARestoreBalancesDifferOnlyByWhatCallersDoNotKnow` | With a quarter of the payments unanswered, unsettled or unrecorded, each difference is the sum of those and the advances | 456 advances |

All three fail without the new step. They do not reach the limit on a balance.
The tester's script has the old steps written into it, and so still fails. With the correction added to it, it passes on real processes.
