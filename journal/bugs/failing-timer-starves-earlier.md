# Asking for a timer that fails held up earlier ones

**Found by** an independent tester of [the fix for late captures](cards-capture-late.md).

**How it showed.** A caller kept repeating a write that asked for a timer whose `Fire` failed. A sound timer that was due 1 ms before it fired 11 to 26 s late, in 9 of 12 cells.

**Cause.** Searches begin after a timer that has failed, so that it holds up no later one. That assumed that all earlier ones had fired, which firing out of turn made untrue.

**Fix.** Only a failure in turn moves the start of the search.

**Cost.** None.

**Tests.** `TestAskingForATimerThatFailsHoldsUpNoEarlierOne`.
