# The simulator blamed the engine for a row that its own fault had uncovered

**Found by** the full suite.

**How it showed.** Seed 500000000073 of `TestRealEngine` failed 11 of 144 runs with "gives a wrong value". Whether a row is still in a write buffer depends on real flushes, so the seed does not decide it.

**Cause.** The fault "missing in memory" takes a row out of a write buffer, and a read then finds the row's older value. The engine rightly called that unproven, for the protocol to check. The simulator excused only an absent row.

**Fix.** An unproven value of that key is excused, and the checks of callers' answers still judge the run. `Get` is now checked like `Prove`, so no wrong value that the engine calls proven passes, which is stricter than before. This has had no second reader.

**Cost.** None to the product.

**Tests.** That seed then passed 288 of 288 runs, and the test's 100 seeds 24 of 24.
