# Cells reopen on an old copy beside two empty sites

**Found by** an independent tester of the members' fixes. 7952cbfe has it too.

**How it showed.** On three sites, a died and its cells failed over. Then b and c died, and all started again, b and c on empty folders. 171 cells reopened by themselves without their later writes, in three runs of three. The gateways had run throughout, and knew the later epochs.

**Cause.** The loss of two disks is beyond the guarantees, but they promise a stop if any running node knows better. Only stores are asked. And `BlankBeside` counts no blank store while none is missing.

The cell's model spoils one disk at a time, so it could not show this. `spec/founding/witness.go` empties any number, and refutes the old rule.

| Option | Verdict |
|---|---|
| Ask the gateways for their epochs | Not built. They may have restarted too, and nothing says how long to wait for them. |
| Wait beside two blank sites, if the members have lost too many disks | Too narrow. Members that were put on backups look whole, and lose the same writes. |
| Wait only in cells whose record names a blank store | Not built. The record is the thing in doubt, and other cells would pair on the two unmounted folders. |
| Wait beside two blank sites after any founding | Built, and it left 30 of the simulator's seeds stuck. A store stays blank until a leader vouches for it, which faults can put off long after its disk is whole, or from the first boot on. |
| The second, and after any other founding if both stores are also seen to have lost a log | Chosen. |

**Fix.** While such stores are at two sites, no unconfirmed cell leaps by itself (`Leap.Forgetful`). One true folder ends the wait. So does `recover`, which now warns of what it may lose.

**Cost.** If most members restart while two sites' stores are empty, every cell waits for an operator. Those that had a whole copy used to reopen, and rightly if the members were on their true folders, which they cannot know. So the simulator's operator, who forces a wiped pair's cells, now first follows that remedy if `status` gives it.

**Tests.** `TestTwoEmptySitesReopenNoCellOnTheOldCopyOfAThird`, `TestMembersBesideTwoEmptySitesAwaitATrueFolder`, `TestARecoveryBesideTwoEmptySitesWarnsOfItsLoss`, `TestMembersThatLostTheirDisksSuspectABlankStoreThatWasInNoPair`, `TestBlankStoresThatCanHaveForgottenNothingHoldUpNoFounding` and `TestNoEmptyDisksHideARecordFromALeap`.

## Still open

Two sites on *old* folders, beside a third that died before them, look like a power cut to every store and member. Nor do members on backups suspect an empty store that their records have in no pair.

Only gateways know better. A subscription carries the sum of their epochs, so members could wait for `recover` if that is above the stores' own. But routers and stores would have to pass the sum on, and every founding would have to wait for gateways to reconnect. That has not been built.
`TestTwoOldSitesReopenNoCellWhileGatewaysKnowBetter` is expected to fail.
