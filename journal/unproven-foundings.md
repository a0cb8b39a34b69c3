# What a founding cannot prove, it leaves to an operator

Two known losses had a proof that no rule could prevent them: [a retired store that returns](bugs/new-store-never-second-site.md#no-rule-can-lift-that-limit),
and [two sites on old folders](bugs/stale-site-reopens.md#no-rule-can-wait-for-a-silent-gateway). Each proof rested on something that we had chosen.
The first took it that a power cut beside a lost site must reopen unattended. The second looked only at nodes, and the backup is none.

## A store that has restarted, beside a silent one

[Thin foundings](bugs/lost-promotion-loses-writes.md#an-old-disk-beside-a-missing-store-and-two-emptied-members) already waited in that case. Now every founding does, and
the tag in histories' ids, the flag in the state and its list of boot ids are gone. Snapshots keep room for the last two.

The old sign that a store had kept running was that a record named its process. Applied to every founding, that would stop a sound cluster: a store that is
evacuated, new or only a spare is in no pair, and the controller's crash during a site's loss must need no operator.

| Sign that a store kept running | Verdict |
|---|---|
| Every store's boot id in the state | Not built. It needs a new command, so it would protect no cluster until its upgrade is finalized. |
| The process is older than the members' | Not built. A retired store may return a minute before the members do, and it would rest on clocks. |
| **A leader has vouched for the process** | Chosen. Vouchers existed for empty disks, name the boot, and need a confirmed leader that doubts nothing. The store keeps one more bit in memory, and shows it in its beats. |

A process that a doubted record names still counts, which covers the first moments of a life, and stores of b12e7723.

The model corrected the first plan, in which retiring the silent store ended the wait. The loss then came one command later, with no warning (`retiredAreSilent`).
So a retired store counts while a doubted record has it in a pair. One that was retired long ago is in none, and holds up no power cut.

`recover` now takes the operator's word with one site away, and keeps the settings. It does just what the members used to do by themselves, and warns.
If anything shows a loss, it still needs every store.

**Cost.** After a power cut everywhere, with a site that stays down, cells wait for one command. So do they if one site's machines restart, members and stores, while another is lost and that leaves fewer than three members.

### Two empty stores

Thin foundings also suspected any two blank stores. At every founding that [left 30 seeds stuck](bugs/stale-site-reopens.md), so it could not simply be widened.
But the first lost move took the log of one of the pair that the members know. That store shows the move unless it has lost its log. So members now wait if two sites have blank stores
that lack the copies which the records give them, and some store has lost one. That is stricter than before for members on backups, and it ends the needless wait for [two new stores](bugs/stale-site-reopens.md#new-stores).
At first a new store counted too. Seed 3011000000000006 then stuck, with one emptied disk, a site that was just joining, and a power cut.

Counting the stores that are added did not help, as its operator added them during the wait. So two cases are given up, in which most members have lost their disks as well as two stores. One of those has no copy by the members' records, or the log came from a third that is on an old folder. Gateways and the backup may still show either.

### The wait for a later file stays

[That rule](bugs/rumour-of-file-stops-failover.md#the-wait-that-stays) looked redundant, as it guards the same loss. It is not. A store that is retired while it is only cut off comes back with no restart,
and then the rumour is the only sign. The model loses writes without it (`retiredRunOn`), so `TestAFileThatNoMemberEverHadHoldsUpNoFounding` still fails.

## The backup as a witness

After a founding each member reads the newest manifest, which has an entry that every cell committed about 2 s before.

| Option | Verdict |
|---|---|
| Treat each entry only as a floor | It misses a lost failover whose positions the old logs happen to reach. Every cell would also leap first, and then need a force of its own. |
| Only stop the leap | A spare may have the entry, and be lost before the plan. The model loses writes so. |
| **Stop the leap if no log reaches the entry, and else save it as the sealed record's base** | Chosen. Nothing changes while cells wait, so the true folders reopen them by themselves. |
| Stop only the cells that show a loss | The same folders may lack other cells' writes from after the cut. |
| Go on after some seconds without the archive | A slow bucket would then cost writes. |
| Always wait for the archive | Stores that kept running prove more than it could. So members wait only if stores at two sites have restarted or are silent. |
| Gossip the reading | Not needed: a leader that cannot read already yields to a member that can. |

A place that is empty, or holds another archive, may be a volume that is not mounted, so it counts as out of reach. Folders that name an earlier place are from before the backup left it, so its last cut shows them to be old too.
A restored cluster has a new archive, and one is opened by its id, so no other incarnation's cuts are read. A stopped backup is read and never waited for.
A leap passes the archive's epochs, or a history that `recover` gave up would stop the next power cut too.

**Cost.** If everything restarts while a running backup is out of every member's reach, cells wait for it or for `recover`. Two old disks beside a whole spare now always need a force, which keeps all that the spare has.

## On real processes

Each node had a network namespace of its own, on four shared cores, and a caller wrote to every cell.

| Run | Outcome |
|---|---|
| A retired store returns beside restored members | b12e7723 leaps in all 256 cells. Now none does, and no write is lost once the hidden stores return. |
| The controller crashes as a site is lost. Another is evacuated, and the archive hangs | All cells take writes after 3.5 s, with no operator. The same with stores of b12e7723, and a sound archive. |
| A power cut, with a backup | 5.0 s |
| The same while the archive hangs | Cells wait, and reopen 13.5 s after it is mended: a reading that hangs takes 20 s to end. |
| The same, and a site stays down | After `recover`, 141 cells reopen. The other 115 have that site in their pair, and wait for it as before. |

The simulator passed its usual seeds, and 900 more of `TestSeeds` with their share of four other families.

A second round, with an archive on MinIO, found that [stopping the backup ended the wait for it](bugs/stopped-backup-ends-wait.md), and [two waits](bugs/founding-waits-too-long.md) that were not foreseen.

## A site that is lost within the founding

The simulator's last step loses a site as soon as every pair is verified, and demands writes within 30 s. In seed 1000000000000130 that came 0.55 s after most members and a store on an old disk had started, before the lost site's store had saved the reservation.
That is the case above, so the cells waited, where b12e7723 would have gone on. The window is about a second after such a start. The step now first waits for the records to be confirmed, but only if its fault would silence a store while one at another site has not been vouched for.
A second reader found that this seed alone of 2,100 waits there, and narrowed the wait, whose first form ignored the fault and its victim. That step draws no other loss within a founding: `TestTheControllersCrashInASitesLossNeedsNeitherAnOperatorNorTheBackup` covers the one beside stores that kept running.

## What is left

These are [assumptions](../docs/guarantees.md#assumptions), since the nodes in reach see just what they would after a sound start. The first and the last [now need an operator's word](bugs/losses-without-consent.md).

- Members and stores at two sites go back to folders that name no running backup, and no gateway that knows of a later move is heard.
- They go back to folders that have all of the newest cut in the place that they name.
- A store is retired while it runs behind a cut, and stays there until the members have gone back. Or one that they take for retired was added again, and is away while its partner is on an old folder.

While members of b12e7723 remain, one that leads applies neither rule, nor its own for thin foundings if a newer member made the offer.

**Tests.** `TestARetiredStoreThatReturnsHidesNoNewOne`, `TestAGatewayThatIsHeardLateKeepsOldFoldersClosed`, `TestNewStoresHoldUpNoMembersThatLostTheirDisks`, `TestTheControllersCrashInASitesLossNeedsNeitherAnOperatorNorTheBackup`,
`TestNoCellReopensOnOldFoldersWithoutWritesThatTheBackupHas` on real processes, and the models `witness.go`, `newstore.go` and `archive.go` in `spec/founding`. The simulator's restored members read a backup too.

## Each case, and its remedy

- When fewer than three members still run, four must reach each other; all five, if they have run on empty folders and only one or two have their own back. They found the controller anew from the best of their folders, and cannot tell those from backups. So cells serve, but none moves until: every store outside one site has reported. A retired store that the roster still lists counts as missing until you retire it again; if a store is missing, no store at another site has an empty disk or a damaged log; the leader has the newest roster of any store that reports. The stores pass it on. Each cell then pauses, and goes on in an epoch at least 2^20 higher. One that was in mid-move may also wait for either pair.
- If a store is missing and one at another site has restarted, start the first. If stores at two sites have restarted and no member can read a running backup, mend the way to it. In both cases `recover` loses nothing, unless nodes are on old folders.
- If stores at two sites, which the members' records name, have lost their logs or found them damaged, restart them on their true folders. `recover` loses the writes that only they had.
- If the backup has writes that no store has, or gateways know later epochs, restart the nodes on their latest folders. `recover` loses the writes since. Gateways get 4 s to reconnect.
- If a store has a later record than the members, the only remedy is `recover`, which loses nothing.
- In the last three, `recover` needs every store up or retired. While stores at two sites have restarted and a cell is unconfirmed, a running backup can be moved, but not stopped or replaced.
