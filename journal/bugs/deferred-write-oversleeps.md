# A gateway's deferred write could wait for the next tick

**Found by** an independent reader of the gateway, who put it at up to 100 ms. It was not measured on real processes.

**Cause.** Only the first loop times the writes that wait for company, and a flag says that it sleeps and must be woken for a new one. Every loop cleared that flag as it began a turn.

**Fix.** Only the loop that set it clears it.

**Cost.** The first loop is woken at most once more for each time that it sleeps.

**Test.** `TestAnotherLoopsTurnLeavesTheFirstToBeWoken`.
