# A repeat of a transfer that has just fallen into doubt sends nothing

**Found by** an independent tester of the fixes for restores.

**How it showed.** A transfer was repeated as its restored cell opened, and then fell into doubt. A second repeat, 3 s later, got `pending` and sent nothing, 72 times of 72. With 12 s between them, all completed. The answer is true, and `verify` goes on showing the doubt, so the manual's step 4 still ends it.

**Cause.** A home gives an equal write the result that it remembers, for 5 to 10 s, and does not run it. That assumes that a repeat has no effect.

**Options.** None was built. Remembering only writes that changed something would cure it, but a caller who had been retrying for 10 s would then need an entry for each try, which is what kept storms going. The wallet could mark such a result as not final, so that the gateway asks again; older gateways could not read that mark.

**Fix.** **None yet.**

**Cost.** None.

**Tests.** `TestARepeatResendsATransferThatHasJustFallenIntoDoubt` is expected to fail.
