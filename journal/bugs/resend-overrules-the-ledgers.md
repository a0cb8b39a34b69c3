# After a partial restore, `resend` overruled what the ledgers proved

**Found by** a tester (a model), on real processes, five ways:

| Case | Result | Now |
|---|---|---|
| A shop's cell is given up, and ten earlier payers had used the same key | Their fees were withdrawn from a sound account: 30 left of 330 | 330 |
| The payer's cell ends early, and the payee has closed | The payer kept 60 that the payee had spent | The stray stands, and the payer is debited |
| The same, with a frozen payee and no `ended` | A completed payment was undone | The stray proves the ending |
| A credit is lost, and its fee had been returned | 30 were deposited in another currency | The payee has them |
| A stray had been refunded, or its payee has a daily limit | The repeat could be refunded again, and the withdrawal used the limit up | Listed as `altered`, and [still open](#still-open) |

**Cause.** `resend` took a surviving entry only as an amount to cancel. It repeated the request against the accounts as they are now, withdrew whatever looked like the request's, and took a fee of unknown ending for paid. But the surviving entry is what happened, and the repeat is the guess.

**Fix.**

- Before anything is sent, a stray tells how its transfer, leg and fee ended (`strays.go`). Where the payee or the fee's account has closed, the stray stands, and the other side is debited. `spec/partial` has that as `stray-stands`.
- A fee whose credit is lost is taken for a request's only if it has its amount, is no older than its debit, and has no more look-alikes than the files have such lines (`tornfees.go`). Otherwise none is touched, and the case is listed as `lost`.
- A lost credit's fee is deposited only on proof: the line, the fee's own entry, or currencies that differ. Otherwise it is kept back and listed as `lost`, and a run with `fee_ended` deposits it.

| Option | Verdict |
|---|---|
| Never repeat a request that has a stray: cancel its key, and debit the payer | The payee is left alone. But every such key would answer `cancelled` for a payment that stands, and its caller might pay again |
| Let a lost credit's fee stand, in place of a withdrawal and a deposit | A later run could take it for another payer's, since nothing marks it as used |
| Withdraw the newest fees, one for each line | A guess, if the request's own fee had not arrived |

**Guessed wrong.** The first count of look-alikes allowed one for each line. A request leaves one at each restore, which the search two restores deep showed. A stray that stood also left its own lost fee unlisted, which the new seeded test showed in 6 of 400 trades.

**Cost.** More runs exit with 1, where they used to guess. Each torn share takes a few more lookups.

`feeKey` still looks for the key `stray-fee`, since 068a7675 writes it.

**Tests.** `TestATornTransferEndsAsItsSurvivingLedgersSay` draws the statuses, the currency, what the caller knows and the lost cells. `TestNoFeeIsWithdrawnForAnotherPayersRequest`, `TestAnOldFeeIsNotTakenForThatOfAnUnansweredRequest`, `TestTheLegOfAClosedPayeeStandsAfterAPartialRestore`, `TestAFeeIsPaidOnceThoughItsAccountIsOpenedAfterTheFirstRun`, `TestWhatAStraysWithdrawalLeavesBehindIsListed`.

## Still open

A stray is taken back by a plain withdrawal. So it can still be refunded (`TestATornPaymentCanBeRefundedOnlyOnce`), and the withdrawal counts towards a daily limit (`TestAStraysWithdrawalLeavesTheDailyLimitAlone`).
To refund the repeat, and withdraw that from the payer, would cure the first. It would charge both accounts' limits, and add a transfer that the next restore can tear. Neither cure was built. Both cases need a write that voids a credit, which the wallet lacks.
