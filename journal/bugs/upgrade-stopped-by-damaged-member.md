# One member's damaged log stopped an upgrade

Found by an independent tester of backups and upgrades, on 7952cbfe.

**How it showed.** One bit was flipped near the start of a member's log. At the upgrade from 37f6551 every member and store stood down, with `folders_differ`.

**Cause.** What was left of the log named no boot id. Having none counted as having none in common, which stops both sides.

**Fix.** A folder with no boot id is no evidence against another. A member's holds no record under which anything was written, so it takes the kinship of the first peer that has one, as an empty folder does.
A store's may still hold states from before a restore, so it stands down alone, and no empty folder takes a name from it.
The last clause came from `spec/founding`, whose first run with such folders mixed the two sides of a restore. It has no violation in 63,654 states now, and fails if the store goes on.

**Cost.** If the only folder from after a restore has lost every record, it no longer stops an upgrade of the earlier ones.

**Tests.** `TestAMemberWhoseLogIsLostStopsNoOtherNodesUpgrade`, `TestWithoutRecordsAMemberIsLetInAndAStoreIsNot`, `TestAnEmptyFolderDoesNotJoinOneWithoutRecords` and `TestAnUpgradeJoinsNeitherSideThroughALostLogOrACommonKin`.
