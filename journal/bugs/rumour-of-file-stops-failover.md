# Any rollout under way can hold up a founding

**Found by** an independent tester of [the fix that caused it](retired-site-vouches-for-new-store.md).

**How it showed.** A file that only added a gateway had reached site e. That site died, and two other members restarted. 103 cells waited until the file was copied by hand. Before the fix they reopened in 5 s.

**Cause.** Members that have heard of a later file leap only with every store. What they hear does not say whether it lists other stores.

**Options.** To undo the fix would bring back a loss of writes, which is worse. The signed list of revocations could carry the revision at which the stores last changed. That has not been built.

**Fix.** **None yet.** `status` says to copy the file.

**Cost.** None.

**Tests.** `TestARolloutOfNoNewStoreHoldsUpNoFounding` is expected to fail.
