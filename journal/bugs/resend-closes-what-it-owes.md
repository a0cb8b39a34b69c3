# `resend` closed an account that it had just advanced

**Found by** a tester (a model), on real processes. A shop was paid, paid out and closed after the cut. A run without the payer's file advanced it 100 and closed it. The next run had every request, but the transfer and its correction were returned, so the payer kept the money. 068a7675 does the same.

**Cause.** Only a balance held a close back, and a spent advance leaves none.

**Fix.** An account stays open, and is listed as `lost`, while it or one of its pockets has an advance. A fee that is kept back needs no rule of its own: whichever account had it and then closed has spent it, and so has an advance.

**Cost.** Whoever books the advance as a loss must close the account, which takes payments until then.

**Guessed wrong.** That an older test tolerated just this. Its account lacked both a deposit and its withdrawal, which leaves no advance. That case is still open: the account closes, and a later run lists both as `lost`.

**Tests.** `TestAnAccountIsClosedOnlyOnceResendHasItsAdvanceBack`, `TestARequestThatIsFoundLaterPaysOffItsAdvance`, and `TestATornTransferEndsAsItsSurvivingLedgersSay`, which no longer excuses closed accounts.
