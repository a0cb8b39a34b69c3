# A stopped force left two whole disks below the floor

An independent tester of the stores forced a cell back towards a copy that an earlier force had given up, and stopped that force. Both of the pair then restarted on their own disks, and stayed closed:
"position 23 was committed", though their logs had only ever reached 5.

**Cause.** A force sets the record's base to what its next home has applied, here on another branch. `stop` left it there, and the base is part of the floor.

**Fix.** Stopping a force whose log ends before the pair's marker lowers the base to that marker at most. The first try did so wherever a force ends, which every promotion shares, and the traces caught it.
Putting the old base back would be exact, but the record has no room for it, and its layout must stay while ee73f9b runs beside this release.

**Cost.** After such a stop the floor rests on the marker and on what running members and copies know. **Test:** `TestStoppedForceLeavesNoFloorFromAnotherBranch`.
