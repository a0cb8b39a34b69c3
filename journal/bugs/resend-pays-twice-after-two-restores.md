# `resend` paid twice after a second restore

It was a known gap of partial cuts, and showed on three labs in a row: 120 for a transfer of 60.

**Cause.** A restore forgot which cells an earlier one had cut short. And `resend` assumed that a request is torn only once.

**Fix.** A cell keeps the time of its earliest loss, and `resend` mends any number of tears, in its own corrections too. The model and a search of the real wallets found [five further wrong balances](../partial-cuts.md#a-second-restore-forgot-the-first), and a second reader (a model) [four more](../partial-cuts.md#a-test-by-someone-else). [Others](resend-overrules-the-ledgers.md) came later.

**Tests.** `TestResendPaysOnceAfterARestoreOfARestoredPartialCut`, `TestATransferIsMadeOnceThoughRestoresInterruptResend` and the others in its file, and `TestAPaymentIsMadeOnceThroughAnyRestores` in `spec/partial`.
