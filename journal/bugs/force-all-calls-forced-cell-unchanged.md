# `cell force --all` called a cell unchanged that it had forced

**Found by** an independent tester, who killed the leader after the fourth of 25 forces.

**How it showed.** The command said "cell 40 is left out", with the doubt only in the reason, and ended with "some cells are left as they were". Cell 40 had been forced. Nothing said that 20 cells had not been tried. `sign-off --all` did the same.

**Cause.** A change with no answer was reported as a refusal is. For the same reason a dry run that broke off gave a `--keeps` for the cells so far, and exited with 0.

**Fix.** Only a refusal leaves a cell out. Any other failure is the command's error, with the cell and the number not tried, and such a dry run shows nothing.

**Tests:** `TestACellWhoseForceGetsNoAnswerIsNotCalledUnchanged` and `TestADryRunThatBreaksOffShowsNothingToKeep`.
