# Cells reopen on an old copy beside two empty sites

**Found by** an independent tester of the members' fixes. 7952cbfe has it too.

**How it showed.** On three sites, a died and its cells failed over. Then b and c died, and all started again, b and c on empty folders. 171 cells reopened by themselves without their later writes, in three runs of three. The gateways had run throughout, and knew the later epochs.

**Cause.** The loss of two disks is beyond the guarantees, but they promise a stop if any running node knows better. Only stores are asked. And `BlankBeside` counts no blank store while none is missing.

The cell's model spoils one disk at a time, so it could not show this. `spec/founding/witness.go` empties any number, and refutes the old rule.

| Option | Verdict |
|---|---|
| Ask the gateways for their epochs | Not enough, as they may have restarted too. Added later [for old folders](#two-old-sites). |
| Wait beside two blank sites, if the members have lost too many disks | Too narrow. Members that were put on backups look whole, and lose the same writes. |
| Wait only in cells whose record names a blank store | Not built. The record is the thing in doubt, and other cells would pair on the two unmounted folders. |
| Wait beside two blank sites after any founding | Built, and it left 30 of the simulator's seeds stuck. A store stays blank until a leader vouches for it, which faults can put off long after its disk is whole, or from the first boot on. |
| The second, and after any other founding if both stores are also seen to have lost a log | Chosen. |

**Fix.** While such stores are at two sites, no unconfirmed cell leaps by itself (`Leap.Forgetful`). One true folder ends the wait. So does `recover`, which now warns of what it may lose.

**Cost.** If most members restart while two sites' stores are empty, every cell waits for an operator. Those that had a whole copy used to reopen, and rightly if the members were on their true folders, which they cannot know. So the simulator's operator, who forces a wiped pair's cells, now first follows that remedy if `status` gives it.

**Tests.** `TestTwoEmptySitesReopenNoCellOnTheOldCopyOfAThird`, `TestMembersBesideTwoEmptySitesAwaitATrueFolder`, `TestARecoveryBesideTwoEmptySitesWarnsOfItsLoss`, `TestMembersSuspectABlankStoreThatWasInNoPair`, `TestBlankStoresThatCanHaveForgottenNothingHoldUpNoFounding` and `TestNoEmptyOrOldDisksHideARecordFromALeap`.

### Stores that the members' records have in no pair

An independent tester of that fix took the members' backups while b's store was down. Only c's then seemed to have lost a log: 86 cells reopened without writes, and `recover` warned of nothing. The records that stores hold now count too (`TestMembersOnBackupsSuspectABlankStoreThatAnotherStoreHasInAPair`).

The same tester showed that two new stores are taken for forgetful once most members have lost their disks. That wait stays, since the lost records may have added and paired them. The remedy and the guarantees now name the case.

## Two old sites

Two sites on *old* folders, beside a third that died before them, look like a power cut to every store and member. Nor did members on backups suspect an empty store that their records have in no pair. Only gateways know better, and after 3 s they gave up their routes for the old ones.

`spec/founding/hearsay.go` adds a gateway to any number of old disks. It finds a loss, or a needless stop, without each of these rules:

- Members leave the leap to `recover` if a gateway's sum of epochs is above the sum of the best that they or a store know of each cell. Every route stems from a committed record, so this never stops members that kept their folders.
- They first give gateways 4 s: 1.5 to dial, 1 to subscribe, and 1 for a store to pass it on.
- Both apply only if two sites have a store that is missing, or whose process no record names. That includes the empty store that was in no pair.
- Until a cell has leapt, members do not vouch for their table. So gateways keep their routes, and a second restart waits too.

| Option | Verdict |
|---|---|
| Gateways send back the routes that their source lacks | Not built. It is exact for each cell, but needs a new message, relayed at each hop, and earlier gateways would send none. |
| **The highest sum rides in the count of gateways** | Chosen. That count already passes through routers, stores and gossip. An earlier node drops the new field, and so protects no more than before. |
| A gateway remembers its highest sum, and still gives up its routes | Not built. If the lost history had leapt too, the sum would outlast the recovery, and stop the cluster at its next power cut. |
| End the wait at the first gateway's word | Not built. That one may have restarted with its site, and have its table from the old folders. |

The first version gossiped only the word of a member's own gateways. A test in which only a follower hears the store showed that. `TestADrillFailsIfWritesAreLost` killed its gateways just after starting the old folders, so they now prevented the loss that it needs. It kills them first.

**Cost.** After most members, and stores at two sites, have restarted, cells reopen up to 4 s later. Three traces show that, and two steps of `all_restart` run 4 s longer to reach the same states. If members alone go back to backups while stores at two sites restart, and gateways alone had heard of a lost record, every cell waits for a `recover` that loses nothing. No node can tell that from the loss. Requests are untouched.

**Limits.** A gateway that is out of reach for those 4 s is not heard: to wait for all would let any dead one stop the cluster. Gateways know of moves, and not of writes, so folders that go back within one epoch pass.

**Tests.** `TestTwoOldSitesReopenNoCellWhileGatewaysKnowBetter`, `TestMembersOnOldFoldersAwaitARecoveryIfAGatewayKnowsMore`, `TestGatewaysStopNoMembersThatKeptTheirFolders`, `TestRestartedRouterTellsOfItsGatewaysEpochsBeforeItHasAnAnswer` and `TestNoOldDisksHideARecordThatAGatewayKnows`.

## A sum hid a later epoch

The model has one cell, so it compares epochs. The code compared sums, and a gateway that had missed moves which the old folders have could know a later one unheard. The fix's author saw that by reading.

| Option | Verdict |
|---|---|
| Every `Subscribe` carries the table's epochs | Not built. It is 256 bytes or more a second from each gateway, for ever. |
| A gateway returns the routes that an answer lacked | Not built. Equal sums get no table, and a restarted router answers nobody for 2 s of the 4. |
| **Epochs go to a source that has not just vouched for an equal table** | Chosen. Each hop passes on only those that it lacks, in `RouteCoverage.Later`. |

The sum stays, for gateways of 7952cbfe.

**Cost.** One byte in a `Subscribe` and in gossip. While a source is new, silent, behind or without a leader, 256 bytes to 2 kB.

**Tests.** `TestMovesThatAGatewayMissedHideNoLaterEpoch`, `TestEpochsAreShownOnlyToASourceThatMayLackThem`, `TestARouterPassesOnJustTheEpochsThatItLacks` and `TestAStorePassesOnJustTheEpochsThatItLacks`.

A reader asked whether a member's highest sum outlasts `recover`, and stops the next restart. It does not: the sum counts only in a new history, and a member that kept running begins afresh to join one. Ten restarts of three or four members, after a recovery beneath a huge sum, all reopened.

## Two damaged logs

A tester's lead, which a unit test bore out. Damage can take a log's later records and leave the marker that members on backups look for. Two such stores were blank, but not seen to have lost a log, and the members leapt. The model has always waited for any two blank stores.

A store that finds its log damaged now says so in its beats, until it is vouched for. The empty file `log-damaged` carries that across restarts. A byte in `reservation` would have had 7952cbfe ignore that whole file.

**Cost.** If most members restart while logs at two sites are newly damaged, cells wait for `recover` even if nothing was lost. Before, that took a lost marker at each.

**Tests.** `TestTwoDamagedLogsThatKeepTheirEarlierMarkersHoldUpALeap` and `TestBeatsTellOfADamagedLogInEachLifeUntilTheStoreIsVouchedFor`.

## No rule can wait for a silent gateway

Take two runs. In one, the power fails, and one site stays down with its gateways. In the other, the cluster ran on, went back to folders from that moment, and only that site's gateways still know, behind a cut. Every node in reach has the same disk and gets the same messages. The fourth promise has cells reopen within 30 s in the first run, so they do in the second. The model shows that loss without `gatewaysAwaited`.

A longer wait only moves the limit, and adds to every power cut. To close cells on a late word would come after the wrong answers, and after new writes. [The backup](../unproven-foundings.md#the-backup-as-a-witness) is outside this proof, and with one `TestAGatewayThatIsHeardLateKeepsOldFoldersClosed` now passes.

Members of 7952cbfe have no such wait, so they probably vouch during it, and leap if they lead; we did not test that. So gateways protect a cluster only once its members are upgraded.

## New stores

Members that have lost most of their disks see two blank stores that no record names. Those may be new. Or lost records paired them, and both then started without their volumes. The beats are the same, and `spec/founding/witness.go` loses writes without `twoBlankWait`. A mark that says "new" would have to outlast an unmounted volume, so it cannot be in the data folder, and `cluster.yaml` is the same in both runs.

That overlooked the store whose log the pair took. [The rule now asks for its loss too](../unproven-foundings.md#two-empty-stores), and `TestNewStoresHoldUpNoMembersThatLostTheirDisks` passes.
