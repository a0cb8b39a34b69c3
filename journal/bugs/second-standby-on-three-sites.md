# On three sites, a cell that lost a filling standby waited for the whole log

**Found by** an independent tester of the known issues, on 7952cbfe, where one cell took no write for 52 s.

**How it showed.** A cell loses its standby, and then the next one while that is still filling. The first has returned, behind a link of 30 kB/s, and is the only store left. In the simulator the cell was still closed after 30 s.

**Cause.** That store is a [holder](../skipping-log.md), and might skip nothing, for two reasons. A tail drops its log, and with that any entries which its state has yet to apply or flush. And if the home were then lost, the only state would be beneath a gap, which no plan could fill.

| Option | Outcome |
|---|---|
| A log in two runs | Not built. It changes the format, the reports and the rules for log sources |
| The holder gives up its tail in a recovery, and takes it back from the copy that it relayed it to | Rejected: acknowledged writes would be on one disk by our own doing |
| **The holder first puts its log into its state, and a next home may fill its gap** | Built, on the parcels that [extend a log downwards](skipped-log-on-one-disk.md#the-standby-takes-it) |

**Fix.** Two rules, each in the model and with a mutant:

- `holder-settles`: a holder that is complete and far behind gets only probes, which ask it to apply and flush what it has. Once it says so, it may skip.
- `bridge`: a next home with a gap takes that from its source, if the source's log reaches its state. The planner tries this when no complete copy will do, and counts it as the end of a chain.

Without the first, a walk from the opening `holder-returns` is stuck within 10 tries. Without the second, one from `-filling` is within 600. With both, 99,000 walks in seven settings pass. A search from that opening did not end: it found nothing in 14 million states.
`holders-keep` is now shown from that opening too. Without it, 15,000 walks from `-filling` found nothing.

A start may have found the state only in the page cache, so settling also waits until those files are synced.

**On real processes** the tester's script no longer got as far as the fault: its new standby filled too soon. A lab with a link of 8 Mbit/s and a busy cell showed the case instead, once for each row.

| | Entries behind | Closed for |
|---|---|---|
| The two rules alone | about 10,000 | 13.2 s. The flush waited behind those of all the store's other copies, so nothing was skipped. The simulator has no such queue |
| With that flush going first (`TestACopySettlesAheadOfTheFlushesThatCanWait`) | 10,500 | 0.94 s |

The home was then killed and the lost standby started. The tail was relayed, the gap filled, and the cell opened in 2.3 s with no wrong balance.
At 1 Mbit/s for all 256 cells, the cell stayed closed for the 35 s watched, with either. In the first run the holder had fallen four epochs behind in taking records, so that link seems too thin for any pair. It was not traced further.

**Cost.** The plan waits for a flush. A holder that has not settled in 1.5 s, as one of 7952cbfe never does, is sent the log as before, and so much later. That may cost the first plan, which has 2 s. Members and sources of 7952cbfe fill no gap, so a cell that needs that waits until they are upgraded.
Until the standby has the skipped log, the home's loss needs the lost standby back. It did before too, with the cell closed for that time.

**Tests.** `TestACellOnThreeSitesReopensSoonAfterItLosesAFillingStandby`, `TestALogFillsTheGapOfTheOnlyStateWhenTheHomesDiskIsLost`, and `TestAMemberOfAnEarlierPairSkipsOnlyOnceItsStateHasItsLog`, which replaces a test that it skips nothing.

## A holder with only a tail

Such a holder has no state to put its log in, so it had to take all that it missed. That was thought to need the log in two runs. But the next standby usually has that tail too, and with the home makes the two disks that it needs.

**Fix.** As a cell is isolated, a store with a gap ceases to be a holder if both of the pair, verified, have reported logs that begin no later than its own. It may then skip like any other store.
In the model that is `holder-covered`. A walk is stuck without the condition, and 75,000 in five settings pass with it. No store or message changed. It was not run on real processes.

**Cost.** That of any [skip](../skipping-log.md#what-it-costs).

**Tests.** `TestACellOnThreeSitesReopensSoonOnAStandbyThatItLostWhileFilling` and `TestAHolderIsReleasedOnlyOnceThePairHasAllOfItsTail`.

## Still open

The next standby may have skipped that tail, and be lost before it has taken it. Only the holder and the home have it then, so the holder keeps it, and must take all that it missed (`TestACellOnThreeSitesReopensSoonOnAStandbyWhoseTailWasSkipped`). That does need the log in two runs.

We looked again for a smaller cure, by argument only, and found none that is safe.

| Option | Why not |
|---|---|
| The holder drops its tail and skips | Acknowledged writes are then on the home's disk alone, and one bad disk loses them |
| It starts the new tail, and then takes the old one back as a gap | The same, for as long as the thin link takes, which is the time that was to be saved |
| It sets the old tail aside in a file | That is the log in two runs: reports, the chain and a restart must all know of it, and b12e7723 would not find it |
| No standby skips a tail that only one holder has | The cell then waits for that log at the earlier failover, which needs one fault fewer |

So the cell stays closed, which loses nothing. It can open sooner if the standby that was lost last returns.
