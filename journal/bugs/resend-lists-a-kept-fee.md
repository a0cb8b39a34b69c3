# After two partial restores, `resend` asked for a fee that had been paid

**Found by** a tester (a model), on real processes. The first restore cut the payer and the fee's account short, and `resend` closed the latter again. The second cut the payee short. `resend` then said to deposit the fee, which would have made money.

**Cause.** The credit that stays has no fee in any ledger, but the closed account keeps that of the lost repeat. `conclude` looked at the first fact before the second.

**Fix.** It looks for a kept fee first, at no cost. Two findings that printed a pocket's raw name now use `quoted`.

**Test.** `TestAResentFeeThatAClosedAccountKeepsIsNotListedAsLost`.
