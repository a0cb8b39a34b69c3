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

**Not covered.** Once the floor is lost, nothing shows that one of the pair is back on an old folder. Nor is an earlier pair told apart if both of those notes are gone too.

**Tests.** `TestAListIsCompleteOnlyIfNothingShowsMore`, `TestOnlyTheOldPairTellsOfAForceThatCostItNothing`, and the traces of forces.
