# A force can pay a payment that had failed, and verify passes it

**Found by** a model, in a review of what the journal had left open.

**How it showed.** An `all` payment timed out, and was shown as `failed`. A force took its payer's cell back to before that, and the payment was then paid in full. The wallet's audit found nothing. Only `cell lost` lists the failure.

**Cause.** The failure is recorded only in the payer's cell. Payees drop their promises and keep no trace, so they agree again when they are asked again, and the books balance.

## Still open

A payee could keep a mark of a payment that it was told had failed, and refuse it afterwards. That costs a row for each such leg, and does not help if the force comes before any payee has heard.

`TestAFailedPaymentIsNotPaidUnseenAfterAForce` is expected to fail.
