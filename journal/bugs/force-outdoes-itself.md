# A forced plan gave way to itself, for ever

Three of 7,200 fresh simulator seeds on b875b3a left a forced cell going from `isolated` to `catching_up` and back, for hundreds of epochs.

**Cause.** A forced plan gives way when a store comes up with more. Whether a copy reaches another's log was judged by its last entry. While the plan ran that was the plan's own, in the newest epoch,
so the next home seemed to reach any log. Once the plan had given way, the same plan was chosen again.

**Fix.** The test uses the end of the copy's data, which leaves out the plan's entries, as the rest of the choice did already. No other option was tried.

**Cost:** none on the request path. **Test:** the trace `force_unreached`, in which the plan gives way eight times a second without the fix. Seeds are no test of it, as their courses change with the code.

One of 2,800 more seeds looped in another way. The standby's reports came one plan late, so each plan gave way to the marker of the one before. A late report's entries from any plan of the standing force now count for nothing.
Waiting for a fresh report instead would let a plan be promoted just as a store returned with more. The test is `TestAForcedPlanIsNotOutdoneByALateReportOfTheLastOnesMarker`.
