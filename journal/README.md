# The journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong. An entry tells of its own time, and later work may have replaced its design. The [manual](../README.md#documentation) describes the present.
The folder [bugs](bugs) has an entry for each bug.

## The key decisions

| Entry | What it settles |
|---|---|
| [The log holds results, not commands](results-in-the-log.md) | Copies apply changes, and never run the application. |
| [A warm spare, or tail-first standbys alone](scale-spare.md) | Why each cell has a third copy that nobody waits for. |
| [Transfers are numbered by their log entry](wallet-transfers.md) | How money crosses between cells exactly once. |
| [Keeping "never applied" true while resending](routing-attempts.md) | When a gateway may tell a caller that a write was refused. |
| [Deciding that a site is dead](detection.md) | Why 150 ms of silence can be enough. |
| [Shortening the write outage](outage.md) | Where the time of a failover goes. |
| [Histories: no member trusts its disk](histories.md) | How the controller survives old and empty disks. |
| [A copy that can tell that it is wrong](integrity.md) | Checksums, digests and audits, in place of votes between copies. |
| [A small hot state, and sealed segments](segments.md) | Why a long ledger costs little to keep, copy and back up. |
| [A history ten times the memory](memory-limit.md) | What a real limit, a slow disk and large cells showed. |
| [One account must not hurt another](hot-accounts.md) | Fair shares for accounts and tenants, and lanes in the outbox. |
| [Shedding by bands](shedding.md) | How a storm of retries is made to end. |
| [Where a surge's goodput went](surges.md) | Needless resends, late leases, an echo of postponed transfers, and one slow standby. |
| [Stores that get little of a core](starved-stores.md) | What a full store does first, and with how many loops. |
| [Storms that outlast their surge](slow-recovery.md) | Slow commits that nothing sheds, full gateways, and reads that crowd out writes. |
| [A partition on starved stores](postponing.md) | What made writes late, and why transfers wait for callers. |
| [One planner, and a planned move that starts warm](planner.md) | Where cells belong, and how they move without failing requests. |
| [A return that nobody notices](return.md) | Why a site's return hurt, and how failback gives way. |
| [Routers](routers.md) | How thousands of gateways share packets. |
| [A loop for each core](a-loop-for-each-core.md) | How a store uses a large machine. |
| [What a request costs a store](store-costs.md) | Where its time goes, what each change saved, and how cells are dealt to workers. |
| [A store's costs, again](store-costs-second-pass.md) | Why cold caches keep a store above 20 µs, and how low rates came in under PostgreSQL. |
| [A store's costs, at full size](store-costs-third-pass.md) | Why a write now runs once, what this round's features cost, and why a transfer's cost was not halved. |
| [What fewer rows would save](store-costs-fourth-pass.md) | The most that each redesign of a transfer could gain, a method that can see 1%, and what costs latency. |
| [Between rounds](between-rounds.md) | Why a write waits for three rounds and not five, and why a move no longer shortens them. |
| [Backups: a cut, an archive, and a restore through the log](backup.md) | One consistent state of 256 cells that never stop. |
| [The leader's reading of the backup](backup-reading.md) | Keeping up with a million requests a second over a long link. |
| [What may delete a cut](backup-expiry.md) | Why expiry counts in cuts' numbers, and waits for an operator after a founding. |
| [A restore that serves first](restore-first.md) | Keeping segments as volumes, so that a cell can inherit its history and fetch it later. |
| [Pins](pins.md) | Keeping an old cluster from expiring what a restored one borrows. |
| [The backup's keeper](backup-keeper.md) | Taking the archive's work out of Raft's leader. |
| [Partial cuts](partial-cuts.md) | Keeping the other cells' writes restorable beside a lost one. |
| [Packs in the archive](archive-packs.md) | Few enough objects to list within a minute. |
| [Rollouts](rollout.md) | How a canary is confined with changes that every release knows, and where a restart's time went. |
| [An hour of ordinary faults](soak.md) | What makes an answer late, and what each fix gained. |
| [The roster in Raft](roster.md) | How `apply` orders changes and nodes pass them on, and which rules had to stay. |
| [One version for the cluster](cluster-version.md) | How new formats wait for an operator, and why the version travels with the incarnation. |
| [The testers' reproductions, run again](reproductions.md) | Which old scripts pass, which are outdated, and which miss. |

## Failover and the controller

- [The controller's consensus: bad disks and a fast successor](controller-consensus.md)
- [When all five members restart](controller-restart.md)
- [Pushing routes without slowing the controller](controller-routes.md)
- [Hearing 160 stores for the price of 15](aggregated-beats.md)
- [Failing over while a partial fault lasts](lasting-faults.md)
- [Readiness at a slow site](slow-site-readiness.md)
- [A pair that limps](late-paths.md)
- [Slow stores](slow-stores.md)
- [Overtaxed stores](overtaxed-stores.md)
- [Overload that fed on failovers](overload-and-failover.md)
- [Where cells belong, and how they get there](placement.md)
- [A log source that no complete copy reaches](log-relay.md)
- [The slowest cell's outage, on real TCP](outage-on-real-tcp.md)
- [A second new standby skips the log](skipping-log.md)
- [What a force keeps, and what it admits to](force.md)
- [A force is one plan, and losses are judged by lineage](force-in-one-plan.md)
- [Three to nine sites](any-number-of-sites.md)
- [Changing sites in a running cluster](changing-sites.md)
- [Regions](regions.md)
- [Reads at any member of the commit set](reads-at-any-member.md)
- [Two standbys, and moves that widen and then switch](two-standbys.md) (the first is built)

## Storage and copying

- [One log for all copies, and what to do when it is damaged](storage-log.md)
- [A hash table over Pebble, in place of its memtables](storage-state.md)
- [What a store does when its disk misleads it](storage-faults.md)
- [Checksums, digests and audits in the storage engine](storage-integrity.md)
- [The standby checks each write](follower-check.md)
- [Copying without tipping a store over](copying.md)
- [Returning by difference](difference.md)
- [Where a transfer's bytes go](bytes-to-disk.md)
- [Preloading by a dry run, and old log off the loop](dry-runs.md)
- [A surge on accounts beyond memory](beyond-memory.md)
- [An hour of faults, and what a long history costs](ageing.md)
- [A store under lasting pressure](background-under-pressure.md)
- [Events from an index that is part of the state](events.md), and [their reader as a pure step](event-reader.md)
- [History that leaves the stores](cold-history.md): the formats, with their [index](cold-index.md) and [pages](cold-pages.md), [the protocol as built](cold-protocol.md), and [the proof that lets a place go](proof-of-history.md)
- [Copying, checking and seeding above cold rows](cold-copies.md), and [a refill under load](refill.md)

## Gateways, routers and the wire

- [The gateway's front end](gateway-front-end.md)
- [A loop for each core, and a full host that keeps serving](gateway-loops.md)
- [HTTP/2](http2.md)
- [Storms at a full router, and at a full gateways' host](full-routers-and-hosts.md)
- [Gateways on a host that is nearly full](nearly-full-hosts.md)
- [What a request costs a gateway, and how far that is from the floor](gateway-costs.md)
- [What a ready gateway can reach](gateway-reach.md)
- [Every part of a request is honoured or refused](strict-requests.md)
- [Transfers that arrived after the load had ended](stale-requests.md)
- [Noticing silence without timers or storms](routing-silence.md)
- [Gateways straight to every store, or through relays](scale-relays.md)
- [A late push, many moves, and a lock that 2,000 gateways queued for](scale-routing.md)
- [Reports through routers](router-reports.md)
- [Side channels](side-channels.md)
- [A wire that can evolve](wire-evolution.md)
- [Trying the upgrade as the changelog gives it](upgrade.md)
- [Names, keys and a file that 2,000 processes read](wire-identity.md)
- [Finding dead links among 160,000 quiet ones](wire-liveness.md)
- [Who writes to a connection, and when](wire-writes.md)

## Overload

- [A full gateway, and the callers of a lost site](gateway-overload.md)
- [What each rule of admission earns, and storms with a core for each store](what-each-rule-earns.md)
- [The admission tests restored, and what still fails](overload-limits.md)
- [Surviving a retry storm](scale-storm.md)
- [Admission by windows](admission.md)
- [Holding back only when that pays](patience.md)

## The wallet and applications

- [The wallet's records are laid out for the fewest Gets and Puts](wallet-layout.md)
- [Keys belong to a tenant, and entries name their caller](tenants.md)
- [One command sends the lost writes again after a restore](resend.md)
- [A token's rate holds over all gateways](token-rate.md)
- [A wallet whose history never changes](wallet-append-only.md)
- [Old pending transfers wait on disk](wallet-backlog.md)
- [Streaming transfers](streaming-transfers.md)
- [Import checks the whole file first, and does not guess](wallet-import.md)
- [The import is told what to expect, and looks for no totals](import-expectations.md)
- [Holds, fees, refunds and freezing: the corners and the cost](payments.md)
- [The daily limit counts by running totals](daily-limit.md)
- [A pocket is a ledger with a longer name](pockets.md)
- [Naming the default currency](default-currency.md)
- [A final answer about a key, without paying](key-cancel.md)
- [An answer that waits for a settlement](waiting.md)
- [Payments to several payees, through a force](several-payees.md)
- [Admitting a payment for all its work](payment-work.md)
- [A search by reference, and the totals of a cut](search-and-totals.md)
- [A wait at the payee's cell, and an earlier hedge](waiting-at-the-payee.md)
- [Timers by a cell's age](timers.md)
- [An interface for applications](applications.md)
- [A call that runs away stays in its cell](quarantine.md)
- [appkit on the wallet's outbox](one-outbox.md)
- [A message declares its version, and no decoder is probed](message-versions.md)

## Operating

- [Tracing a payment, by timing messages outside the cores](tracing.md)
- [A lasting record of operators' actions](operators-record.md)
- [Foretelling a site's loss](capacity.md)
- [Finding the busiest accounts](top.md)
- [A feed owns a folder, and guesses nothing about files](feed-folder.md)
- [One list of findings](findings.md)
- [A time of day that no one clock can move](cluster-time.md)
- [Verifying a live cluster](verify.md)
- [Finding one request, and scoping tokens](diagnosis.md)
- [The page, and advice that works](live-page.md)
- [What leaves the configuration loses its rights](departed-machines.md)

## Cost and measurements

Each feature was measured on the commit that brought it:
[long histories](segments.md), [transfers](streaming-transfers.md), [a store's cores](a-loop-for-each-core.md), [a gateway's cores](gateway-loops.md), [TLS](http2.md#with-and-without-tls),
[low rates](fixed-costs.md), [regions](regions.md#measured), [counts of sites](any-number-of-sites.md), [the backup](backup.md#measured), [restores](restore-first.md#measured), [cold history](cold-history.md#measured), [events](events.md#measured), [hot accounts](hot-accounts.md#measured) and [two standbys](two-standbys.md#what-was-built).

- [Where the time goes](where-the-time-goes.md), at full size and beyond
- [The fifth year and the ordinary week, on a fifth of the machines](first-small-runs.md)
- [The fifth year and the ordinary week, at full size](full-size-confirmation.md)
- [The baseline](baseline.md)
- [The cost of a request](cost-per-request.md)
- [Everything else that users call](every-call.md)
- [What the new checks cost on a large machine](cost-of-checks.md)
- [What the fixes since ee73f9b cost on the request path](cost-of-fixes.md)
- [Winning back the cost of the checks](cost-of-waiting.md)
- [Fixed costs](fixed-costs.md)
- [Threads, loops and what a request costs](threads-and-cost.md)
- [What a one-core store spends beside its requests](store-packets.md)
- [A write's latency, and the highest rate](latency-and-rate.md)
- [Why a small machine stands still](pauses.md)
- [Real machines](real-machines.md)
- [What only the full size showed](full-size.md)
- [The large run, repeated](large-runs.md)
- [The full size on 185 cores](lean-cluster.md)
- [A million requests a second for 400 million users](large-cluster.md)
- [A plan for 400 million users](large-plan.md)
- [The first release on one machine](results-one-machine.md)
- [The first release on many machines](results-many-machines.md)
- [Overload, routing and size, in labs](results-overload.md)
- [Drills, simulations and small benchmarks](results-faults.md)
- [Results up to 37f6551](results-to-37f6551.md)
- [Results of aa95ce46](results-of-aa95ce46.md)

## Testing

- [The simulator, the model and the mutants](simulator.md)
- [The simulator on the real storage engine](simulator-engine.md)
- [How the promises are checked](checker.md)
- [Judging holds, fees, refunds and statuses](commerce-workload.md)
- [Tools that do not distort what they measure](load-generator.md)
- [Drills on real processes](drills.md)
- [One scenario runner](scenario-runner.md)
- [The lab's network: proxies, and what their wake-ups cost](lab-network.md)
- [The lab's processes: a lock instead of a daemon](lab-processes.md)
- [Tests that a newcomer will run](quick-tests.md)
- [The tests on two cores](two-cores.md)
- [A CI that fails only for a bug](steady-ci.md)
- [Tests that had been loosened](weakened-tests.md)
- [Which promises have had an independent tester](testers.md)
- [The independent record of version 2](independent-record.md)
- [Seeds, mutants and drills on the confirmed code](confirmation.md)
- [Who says that a cluster is new](founding.md)
- [What a founding cannot prove, it leaves to an operator](unproven-foundings.md)
- [Faults of single machines in the simulator](single-machines.md)
- [What the fixes since 7952cbfe cost](cost-of-fixes-since-7952cbfe.md)
- [Failures that were never explained](unexplained.md)

## Reviews

- [A newcomer's review: one write, one failover](design-review.md)
- [Splitting the controller's logic](failover-packages.md)
- [Where the guarantees promise less than the brief](promises-and-the-brief.md)
- [What production routers and fencing tokens taught the design](prior-art.md)
- [Failures of other systems](known-failures.md)
- [A shorter manual](manual.md)
