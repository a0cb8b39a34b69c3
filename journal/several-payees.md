# Payments to several payees

**The problem.** A checkout for three sellers, a fee and tax took eleven requests through an escrow account. One seller was frozen midway, the buyer had paid 10,000, and the refund was declined. A payroll was 5,000 requests with no status of its own.

## A leg is a transfer

| Option | Verdict |
|---|---|
| One debit for the total, and messages with a leg's number | One entry for a payroll. But returns, doubts, the audit's pairing of debits with messages and `in-flight` all go by a debit for each message, and a payer could not search for one payee's wage |
| A field `leg` in entries and messages | Doubts, rulings and their timers are all named by a key, and each would need the number too |
| **A leg's stored key is its payment's, the mode and a number** | Chosen, as for tenants. No entry or credit changes its format, and a leg in flight at a restore is in doubt like any transfer |

A key's row has a digest of the legs, so a declined payroll stores 32 bytes of them. A row for each leg's key would have spared `debitOf` a case, and cost 1,000 lookups in the index of keys. One `decision` row has the legs' versions and messages instead, so a cold payment's status reads no entry.

## All or none

The payer's cell holds the money, asks each payee for a promise, and decides alone. An ask is accepted or rejected as any message is, so the answer is the acknowledgement and needs no message of its own.

The money is a part of `held`, and not a hold. As a hold it would have been listed, could have been released, and would have limited a payer to 100 payments at a time.
A caller's own hold is captured only at the decision. Capturing it at the start is simpler, but a card's authorisation would then be lost with a failed checkout.

`completed` waits for the last credit's acknowledgement, so that it means what it does for a transfer. `failed` does not wait for the releases, since a stuck payee would hold it up. So a payee's close can be declined for a moment after `failed`.

**A decision must fit one log entry.** I had estimated 4 MB for the largest, and a test that counts as a store does found 11, of 7 allowed: 1,000 legs with the longest names, all but one to the payer's cell-mates. Each acknowledgement would then have failed until the poll's time was up.
Promises are now named by a digest, and a payment with hundreds of such legs gets 413. Any 1,000 legs to other cells fit, in 5.2 MB.

### A force and a restore

A cut is consistent, so after a restore the protocol simply goes on. A force takes one cell back, and `spec/payment` has these rules for it. Its 752,540 states pass, and each rule's removal fails.

| The force takes | What would go wrong | Rule |
|---|---|---|
| The decision to pay, after some credits | The payer pays again | The payee keeps a row for each leg that it has taken |
| The same | The payer times out, and some stay paid | A poll from before a force or a restore never gives up |
| The decision to fail, after some releases | The old answers still say yes, but a payee has closed since | Such a poll asks once more |
| The whole payment, or a payee's release | The promise blocks a close for ever | After 30 s the payee asks the payer |
| The decision to pay, and the hold then ends | Its money is spent, and the payment fails with some paid | What a poll claims of a hold stays held until the decision |
| A payee's credit, and not its promise | That leg is never paid | The answer says so, and the payee credits it from the promise |

A promise that merely expired would be simpler than the inquiry, and unsound: the payer may be stuck just after deciding to pay. The row for a leg is named by the key, and not by the entry that began the payment. So a caller who repeats a payment that a force took whole pays only those who lack their legs.

Nothing can help if the payer's cell loses the whole payment and nobody repeats it, or a payee's loses both promise and credit. Those are lost writes, as half a transfer is. A payee that lost its promise and then closed returns the leg, and `verify` says that the payment is half made.
A lost failure may yet be paid, whole: the cell cannot tell it from a lost decision to pay. Payees could remember their releases, but none need have arrived. `wallet/paymentforce_test.go` has what `cell lost` and `verify` say of each.

At first a poll left its hold alone, and after a force paid from the balance if that had ended. A release and a withdrawal then left it half made, and so could two payments that each fitted the hold.

| Option | Verdict |
|---|---|
| Pay as a forced debit | Never half made, but overdraws an account with no credit, and fails once that has closed |
| Keep the hold open while a poll names it | A release must answer with a final state, and an expiry be at most 2 s late |
| Keep the money only after a force | A write cannot scan for the polls of a hold, so the hold must know of them from the start |
| **The hold has a sum of claims, which becomes a part of `paying` if it ends first** | Chosen. A second payment that does not fit beside the first is now declined at once, where it used to fail later |

`TestNoForceLeavesAPaymentHalfMade` runs the model's steps on the real machine. In a lab, a force that lost three entries with the decision left both payees paid once, and the payer debited once.

`resend` repeats a payment whole, and corrects each leg that then ends otherwise by a transfer of its own. An `all` that was pending at the cut is decided anew, and is in no row of `in-flight`, since it has moved no money.

**What it cost `verify`.** A receiver that was read later than its sender had to have credited something since. An ask credits nothing, so that check of skewed states is gone. States of one moment are checked as before.

## What a second reader found

| Find | Cause | Cure |
|---|---|---|
| A decision of 1,000 legs took 11.5 MB while another cell was stuck, and so failed each time | Each message that is sent may move 32 older ones to their backlog. That bounded an entry only while it sent few | An entry moves at most 1,024. That was taken to be more than an entry sends, [wrongly](bugs/failed-payments-leave-a-cell-unopenable.md) |
| The status of a cold payroll with 1,000 returned legs got 503, with every place up | One fetch for each return | They are fetched together, 64 at a time |

Two forces in a row were tried on the real machine, in 12,000 random runs with a hold and a leg in the payer's cell. Two ended half made, both with a forced payee that had neither promise nor credit left.
In a lab, about 2,000 payments each through failovers and through a force of 25 cells left none half made, and `resend` after a restore under load brought back every balance.

## Measured

`BenchmarkPayees`, with the whole lab and its callers on three cores of a busy machine. Medians, in ms.

| | Checkouts, 20/s | 200/s | A payroll of 5,000 |
|---|---|---|---|
| At first, one run | 560 | 577 | 480 |
| The wait reads the decision and not the poll, and eight of its runs are prompt, not four; three runs | 542 to 552 | 550 to 564 | 476 to 499 |

**The checkout misses its aim of 450 ms, which is under this protocol's floor.** It takes the caller's round trip, three commits at the payer, and twice the slowest of five round trips with a commit. With the lab's placement and round trips and no other cost, that is 480 ms at the median.

| Option | Floor | Why not |
|---|---|---|
| Say `completed` at the decision | 290 | A seller's next read could miss the money, and its withdrawal be declined for good |
| Wait at all payees, as a transfer does at one | about 390 | A gateway puts one question at a time, and each status would have to ask them all too. With the 70 ms that the lab adds it would still be near the aim |

## Details

- A payee that has agreed to an `all` payment cannot close until it has heard the decision.
- Until the decision, a payment's total stays in `held` even if its hold has ended, and a capture or an adjustment that would take from it gets `over_capture`.
- Each leg is a transfer, whose entries have the payment's `key`, the `leg`'s number from 1, and the leg's `reference` or else the payment's.
