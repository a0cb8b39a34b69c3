# A write that was applied could get 429

**Found by** an independent reader of the gateway.

**How it showed.** In a test of the dispatcher. The first attempt was slow and was applied, with a result that the application does not call final. The second was refused, and the caller got that refusal. The wallet and appkit call every success final, so only the bare interface could meet it.

**Cause.** The dispatcher took "not final" for "changed nothing", and dropped the result in favour of the newer attempt.

**Fix.** The job keeps the result, and gives it in place of any later refusal.

**Cost.** A pointer in each job.

**Tests.** `TestAWriteThatWasRunIsNeverCalledRefused`.
