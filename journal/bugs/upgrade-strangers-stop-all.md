# A site that had missed a restart stopped an upgrade

Found by an independent tester of the operator's tools.

**How it showed.** One site was down while the others restarted, and came back for the upgrade from 37f6551. The stores stood down, every cell stayed closed, and `status` called them dead.

**Cause.** A store keeps only the latest records, so the two groups of stores had no boot id in common. The members' logs named both, so the members saw no stranger and had nothing to report.

**Fix.** Two folders that are kin to a third are of one incarnation. An unstamped node now adds its kin's boot ids to its own, and stores that had stood down agree at their next meeting.
`spec/founding` has no violation in 220,889 states with three folders that are kin only through one.

**What is left.** If the members' logs have been compacted since that restart, nothing ties the two groups together, as after a restore. The members then stand down too, and `status` says `folders_differ`.

**Cost.** An unstamped `node.json` may hold up to 2,048 boot ids.

**Tests.** `TestStoresThatAreKinToOneMemberAreNoStrangers`, and the model's `TestAnUpgradeJoinsNeitherSideThroughALostLogOrACommonKin`. The tester's script was lost, and the case was not run again on real processes.
