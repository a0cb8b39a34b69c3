# An interrupted `init --new-ca` left its CA unendorsed

**Found by** an independent tester of the operator's tools, by reading. It was then shown by writing only the first of the run's files.

**How it showed.** After such a run, a node that lacked the new `ca.crt` believed no later list of revocations.

**Cause.** The new key replaced the old one before `cluster.yaml` had the old one's endorsement. No later run could make that.

**Fix.** The key is written after `cluster.yaml`. If the run ends between the two, the next says to begin again with `--new-ca`, as for any lost key. Keeping the old key in a second file would have left one more secret to guard.

**Cost.** None.

**Test.** `TestAnInterruptedNewCALeavesRevocationsThatEveryNodeBelieves`.
