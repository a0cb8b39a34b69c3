# `cell lost` took an earlier pair for the one that was given up

**Found by** an independent tester of the operator's tools.

**How it showed.** A cell's home was killed, the next pair took 20 deposits and lost both disks, and the cell was forced. The first home then came back. Once the members had lost the force's floor in a `recover`, `cell lost` said "0 writes" and exited with 0.

**Cause.** A store says that it was of the old pair if its own last record does. One that was away does not know of a later pair, and a record from after the force names only the new one.

| Option | Outcome |
|---|---|
| Keep the old pair's marker with the force's command | Rejected: it is lost with the floor |
| Put it in the record | Rejected: members of 7952cbfe would drop it, and two members' records of one epoch would differ |
| **The force's next pair note it in `lost/`** | Built. They have the forced plan, which still names the old pair |

**Fix.** Each list says which pair its store last knew of, and the next pair always write one, if empty. Only a member of the latest of those pairs counts as heard.
The trace `forced-old-tail` had the same false claim in its expected output.

**Cost.** Each of the next pair syncs one small file in a forced plan.

**Not covered.** An earlier pair is not told apart if both of those notes are gone, and the floor too.

**Tests.** `TestAListIsCompleteOnlyIfNothingShowsMore`, `TestOnlyTheOldPairTellsOfAForceThatCostItNothing`, and the traces of forces.

## One of the pair on an old disk

Another tester had the standby start on a snapshot of its folder after a power cut, with the home gone. The force lost 10 deposits, as it must, and `cell lost` again exited with 0.
Any log of either member ended the doubt, and a force onto one raised none, though it was needed because that disk might be old.

The list now goes by the rule for log sources: it is whole on the word of a member that has not restarted, or of both. A member whose log ends beneath what was kept now tells too, unless it lacks the pair's marker.
The cost is that a harmless force onto a restarted member ends in 4 while the other is away. Nothing can tell it from this one.

## A third force that is stopped

The first tester also read that this hides the first force's rows, and a test confirmed it. The record then holds only the second force, so what stores had set aside for the first passed for that of a plan which was never promoted.
A force that the members still list as given up now counts as promoted (`TestAStoppedForceHidesNoWritesThatAnEarlierOneLost`). That ends with its sign-off, or if the members lose their records.
