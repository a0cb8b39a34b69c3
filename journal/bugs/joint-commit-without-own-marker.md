# A plan committed jointly before its home had the marker on disk

**Found by** the simulator, in seed 32003892 of 625e7ed, one of 16,000. It came with [joint service](waits-without-a-controller.md), and was never released. No write was lost in that run.

A failed plan had left its marker in the home's log. The home's disk stalled just as it appended the next plan's. Once the other stores had that, the home applied the old marker, which its own disk did hold.

**Cause.** The model commits nothing jointly until the plan's marker is on every disk. The code asked that of the followers, and of the home only that it had the entry itself.
Logs are compared by their last entries, and the rules that keep joint commits go by the marker, so after a restart nothing in the home's log would have shown that the entry was committed.

**Fix.** The code now does as the model does. The checker was right, and is unchanged. It costs nothing, since the plan takes no request until its marker has committed.

**Test:** `TestNothingCommitsJointlyBeforeTheHomeHasItsOwnMarker`.
