# Which promises have had an independent tester

Each tester was a model that had not written the code. It had the brief, the promises and the known bugs, and showed its finds on the unchanged programs, with a control.

| Promises | Commit | How | Finds |
|---|---|---|---|
| No lost write, one writer, fresh reads, keys, transfers | ee73f9b | 917,000 recorded attempts in four runs, with routers, concentrators and neither, under kills, pauses, cuts and moves | none |
| Writes within 30 s | ee73f9b | Ten reopenings, and aimed cases with large entries | a spare far behind in bytes; a panic in a burst of returns |
| The Go client, appkit, the feed, HAProxy, TLS and pipelining | ee73f9b | 49,000 writes of the client through seven faults, 12,400 of appkit against a model, 40,000 raw requests | thirteen |
| `recover`, restore, upgrade, `backup stop` | ee73f9b | Aimed cases, with no random faults | five, one of them a loss |
| The core promises again | be58afb | 3.5 million recorded attempts in 11 runs: 137 restarts of members on their own, old or empty folders, 18 real power losses, two upgrades, up to three stores a site, routers, a backup | no loss or wrong answer; a member left out, and a repeat not marked |
| Forces, drains, evacuations, `verify`, the backup, the upgrade | be58afb | The manual to the letter, with faults in the middle | five, one of them lost money after a force in a restored cluster |
| appkit, the feed, import, large entries | be58afb | 45,000 messages and 13,600 writes through faults, and 60 files | seven, one of them a wrong amount |

Testers of the fixes up to be58afb found five bugs in the controller's members, seven in certificates and configuration, six in backups, three in stores and four in gateways. Those of the later fixes:

| Fixes | Commit | How | Finds |
|---|---|---|---|
| Cuts beside a closed cell, large values, founding | 8f45ba4 | 460 cuts, five restores, 72 restarts of members | a founder gave up the best log |
| Forces, `cell lost`, import, pipelining | 44d10ab | Aimed cases, and 720 ordinary files | four, one of them a regression |
| The sweep, disputes, followers' verdicts | 44f83e7 | 226,000 recorded attempts, and 26 disputed cells | four, among them a wrong transfer that was paid, and a regression |
| Joint service, following | c285678 | 577,000 recorded attempts, with 3,000 plans stranded | its epoch was refused as unknown |
| Overload | c285678 | Slow disks, pauses and loss, beside be58afb | a regression that refused reads |
| The check of what a home loads, stamps of a plan, pipelines | 120a2a5 | 1.04 million recorded attempts, 60,000 waiting transfers, 194,000 messages | a false dispute in mid-upgrade; a half-closed pipeline paid late |

| Promises and fixes | Commit | How | Finds |
|---|---|---|---|
| The core, with wrong clocks, forces and cells of 60 MB | 516a679 | 1.04 million recorded attempts | no loss; the backup's age, and copies on thin links |
| S3, upgrades from ee73f9b and c6eda86, CAs and keys | 516a679 | 53,000 writes through 63 rounds of faults | two stalls of the backup |
| The Go client, appkit, feeds, HAProxy | 516a679 | 160,000 writes and 30,000 messages | six, one of them a wrong amount |
| Writes that go to the standby first, the origin, joint epochs | f9d86e3 | 1.09 million recorded attempts | three, one of them lost transfers |
| Fitting, pipelines, `init`, import, cards | f9d86e3 | 46 shapes of receiver, and 36,000 operations | four |
| Shared repeats, joint openings | 117da7e | 1.6 million recorded requests | two, neither of money |
| Copying, and the backup's checks | 117da7e | Aimed cases | five regressions |

| Promises and fixes | Commit | How | Finds |
|---|---|---|---|
| The core: joint service, forces across gaps, members that wake | d8ab982 | 3.3 million recorded attempts in 12 runs | none; two leads were real |
| Upgrades, certificates, forces, restores | d8ab982 | 380,000 recorded attempts, and 410 forces | two commands that trusted a leaderless member |
| The Go client, kv, appkit, the feed, users' files | d8ab982 | 660,000 operations, and 267 variants of files | four, among them endless elections and stalled stores |
| The origin, forces across gaps, cuts with no majority | a9e0714 | 312,000 recorded attempts, and 28 cuts | three, one of them cells opened empty by a restore |
| appkit's repeats and messages, feeds, import | 14b60eb | 74,000 messages through an upgrade, and 1,500 files | seven, two of them lost rows of a feed |
| The fixes for those | 70d25d6 | 644 disturbed feeds, and 2,464 files | four, three of them regressions |
| Thin paths and copying | aad5249 | 666,000 recorded attempts | a thin path was kept under a light load |
| The backup's age, last cut and snapshots | 99f3452 | Aimed cases, with S3 | a skipped last cut; very slow storage |
| Every promise of the core, with routers and without, a backup running, and upgrades from ee73f9b and c6eda86 | 99f3452 | 2.55 million recorded attempts in 13 runs | none |

No tester has had the fixes after 70d25d6: a thin path under a light load, a new leader's status, a feed's moved folder, and the order and check of appkit's guesses.
Nor has one had clocks' rates, cells of several GB, or the units under systemd.

Leads that nobody followed: a `backup start` that is interrupted can leave a label that its rerun refuses; a thin router's shun may be forgotten when the gateway gives that router up;
and once, on starved cores, a backup that needed new snapshots during a failover was still stale after 70 s, where ee73f9b took 12 to 16.

## Segments, loops, HTTP/2, bands and changes of sites

One tester ran builds from 68620763 to 00e4fcb9 on three cores of a busy machine, with an earlier tester's checker and a raw HTTP/2 client. No recorded answer showed a lost write, a stale read or a second writer.

| Promises | How | Finds |
|---|---|---|
| A refusal is final, a key applies once, and an answer goes to its own stream | 623,000 attempts, with resets, `GOAWAY`, small windows, and bursts of one key at several gateways, with routers and without. Nodes were starved, paused, killed and cut off. In two runs of three, a patch changed the number of loops every 0.4 s. One ended with a restore under running gateways | none |
| No write is lost, and damage is never served | 754,000 attempts with 2 or 6 MiB of memory, mostly with the kernel's cache being emptied: wiped and old disks, spoilt segments, and an upgrade from 37f6551. Three runs were restored, and two of those had their keys replayed and pages walked. Five fills from a spoilt home | [a page of another file hid keys, and a replaced segment seemed sound](bugs/page-of-another-file.md); both found by reading, and shown at the engine |
| Regions, sites and members | 43,000 attempts: a force in a confined region, failovers with a new site half rolled out, and a moved leader's old machine running on through a partition | `status` called the new site's machines removed; a gateway whose file lacks the home sends an empty `Cellgate-Site` |

Two pauses were not explained:

- Nearly all writes to all cells failed for up to 50 s, with one store down, while reads stayed quick. Slow syncs of the shared disk would do that, but were not measured. A repeat, whose syncs took 5 ms at most, had no pause of 5 s.
- One cell committed nothing for 11 s after it failed over to a standby that ran under the race detector, at idle priority.

Not tried: TLS, power loss, a backup's expiry or S3, segments over about 10 MB, the removal of a site, and the vouching for emptied stores.

## Dealt cells, skipped logs, direct reads and stamped upgrades

One tester ran builds from c9a8a8b2 to 36c8bd20 on a busy machine, with an earlier tester's checker, to which it added HTTP/2, TLS, regions, seeded ledgers and a comparison after a restore.
In 26 runs, 3.3 million recorded attempts showed no lost or repeated write, stale read or second writer, and no node exited unasked. Three of those runs, with 840,000 attempts, were on 36c8bd20.

Ten runs had a patched store. It dealt 40 cells at random every 50 ms, and in most it also skipped any log of over two entries, and could have its fills held up.

| Aim | How | Result |
|---|---|---|
| The core, on three, five and six sites, with routers and without | 421 moves, 120 sets of cuts, 131 pauses, and over 100 kills, stops and losses of power. Two runs dropped unsynced data. 21 empty or old disks of stores, 13 of them as every store died | All 63 timed reopenings took 4.5 s or less, but one of 12.6 s on starved cores |
| A second new standby | 13 cascades, of 74 failures of stores, while no fill could end | Every cell reopened |
| Backup and restore | Seven restores, each with every ledger compared and about 1,000 keys repeated | [A page was refused](bugs/page-after-a-restore.md) |
| The upgrade from 37f6551 | Three, under load, with kills in the migration and the stamping, and a store that came late. Five old folders turned up afterwards | Nothing was lost, and all five were shut out |
| A short listing of 37f6551's archive, on S3 | A proxy left out the newest 10, 27, 33, 40 or 50 cuts | The last three were refused. The first two gave an older cut, which is the known issue |
| Removing a site under faults | Twice | Both ended, with nothing lost |
| Forces in confined regions | 32 cells after two sites' stores died, with the leader killed halfway | All opened, and no copy was outside its region |

The storms' check had found [debits without credits](starved-stores.md) on 37f6551. It reads the ledgers 2 s after the probes answer, whether or not transfers are in flight.
So one further run each, on 37f6551 and 36c8bd20, put every store on one core and sent 90% transfers from 2,000 and 4,000 callers. In 597,000 and 827,000 entries, read over 30 s after the load, each debit had exactly one credit or return, and each credit its debit.
That fits a check which reads too soon. The failed rows themselves were not examined.

Leads that nobody followed:

- With 256 copies, seeded ledgers, a backup and 1 or 6 MiB of memory, a store does little but flush. Half of the attempts timed out, and the backup fell minutes behind. With 1 MiB, d6b103ec had no first cut after a minute. With 2 MiB and no backup, or 32 MiB and one, all was well.
- After 37 faults in 85 s, `site drain` waited five minutes more, on a link that was "only just back" and stores that had to stay up. It is the wait after flapping, but the remedy that `status` gave was to mend the link, which [was then put right](postponing.md#three-other-leads).
  The wait stands, by design, if too few sites have been steady. `TestADrainWaitsForSitesThatHaveFlappedOnlyIfItNeedsThem` bounds a drain at a minute after one site has flapped, and at 260 s after three have.
- One cell took no write for 42 s while faults overlapped and the cores were starved. Two repeats of that mix had no gap over 9 s.
  A [starved store in a site's loss](overtaxed-stores.md#on-processes) later gave a gap of 34 s. That may be the same fault, and it stands as a known issue.

Not tried: the removal of a site that is lost, clocks, damaged files, segments of many MB, and the wallet's holds, fees and currencies.

## Late leases, reused memory, postponed transfers and packs

One tester read each change to safety since 49890310, and ran builds from 885bf14a to e5856cc9 on three to six shared cores. It used an earlier tester's checker, with half of the requests on HTTP/2 and a rule for `Cellgate-Wait: settled`.
In 13 runs, five of them with routers, 1.4 million recorded attempts showed no lost or repeated write, stale read or second writer, and no node exited unasked. The last four runs, with 618,000 attempts, had the code of e5856cc9.

| Aim | How | Result |
|---|---|---|
| The core | Kills, pauses, starved nodes, partitions and moves. In two runs, four and six nodes were under the race detector | Nothing wrong, and no race |
| Holds, fees, refunds and currencies | 121,000 further attempts of the `commerce` workload, in eight runs. The product's checker judged the answers. The tester's own judged only the ledgers: one capture to a hold, each fee after its credit, no refund over its credit, and each transfer ended once in its currency | Nothing wrong |
| Damaged files | Twelve times, up to 200 of a store's logs, segments and tables were flipped, zeroed, truncated or removed. Old and empty disks came between | None was served. One spoilt segment lay unread until `verify` named it |
| Backup and restore | Ten restores, each with the newest 1,000 entries of every ledger compared, three of them after a short retention. Earlier cuts had to be prefixes with no credit before its debit. A feed was killed and resumed. Four runs were patched to pack after 16 cuts | Nothing wrong. With no cut in its retention, `backup status` printed the year 1; fixed in 99e49f2d |
| Replacing a lost site | A frozen site, by the manual, under load, with a partition in the middle | Done in 51 s, with nothing lost |
| The limit on pending transfers | A payee's pair was down for 30 s | One payer had 24,869 pending and then got 429. Each ended once |

**Two changes did not go through the model, and need no new rule.**

- The late lease (ea65b006). In the model a home has a lease from when the standby grants it, so it is already taken to be reading when such a read arrives. The answer comes from a later state, which differs only by committed entries.
  The mutant `late-lease-ends` fails the trace `lease-late` and seed 178. `joint-no-lease` fails the trace `joint-read`, but passed 400 seeds.
- The answer for early writes (8f691f89). It acts as a repeat of an Append of the same plan, which the model lets a standby take after the opening under `plan-term`. It grants no lease, and backs no joint commit.

**Tests that were changed** since 49890310 were read again. These differ in substance:

| Test | Verdict |
|---|---|
| `TestFeebleStoreGoesOnServing` counts what it had estimated | The same limit. At 8ea11aff the old form passed too: 189 and 194 a second, beside 196 and 198, for 160 |
| `TestAnOverloadIsNotGatedByItsFirstRush` is gone | So is the second rate that it tested |
| `TestABatchPreloadsTheHistoryThatItReads` is gone | Stricter: each write of the wallet's rig now fails on any row that was not preloaded |
| The simulator's `onlyAnAuditShows` allows a buffered deletion | Wider, but sound. The audit must still find the row, and the product audits a hot row that it has not proven |
| `TestShortListingHidesNoCutOfAReleasedArchive` | Stricter: it had accepted any error |
| `TestAMissingObjectAmongMillionsIsFoundWithinAMinute` | The same size, delay and limit, for four kinds of object |
| The storms wait up to 30 s for transfers before their check | Looser in time only, which nothing promises. A lost credit still fails |
| `TestPagesAreTheSameWhereverTheLayersMeet` | It lacked writes after a restore, and `after`. It now has every split |

A lead that nobody followed: with 8 MiB of memory, a backup and full cores, an emptied store's return cost more than on 49890310 in both of two pairs of runs.
The same callers made 35,600 attempts for 50,400, and 41,500 for 51,300. The backup's age reached 132 s for 75, and 59 s for 43. Other work shared the cores. With the default memory, one pair made 172,000 for 179,400, and neither backup was over 4 s old.

Not tried: TLS, S3, power loss, clocks, upgrades, forces, and packs at their true age.

## Overtaxed stores, stretched turns and the leader's reading

One tester read each change to the product from 42abda16 to 6e4cd2cc. It made ten runs on f459698f and four on 6e4cd2cc, on seven cores.
Their **4.7 million recorded attempts showed no lost or repeated write, stale read, second writer or applied refusal.** Thirteen smaller runs on earlier commits showed none either.

It used an earlier tester's checker, and wrote a second for holds, captures, fees, refunds, currencies and statuses. That one searches for an order of each account's requests that the manual allows. Neither shares code with the product.
They caught 29 doctored records, and a program with the mutants `read-lease`, `router-doubt` and `hold_on_time/early`. One doctored list of holds passed at first, and was made again with a hold that had to be in it.
**Callers in a closed loop missed the first two mutants,** probably because they are all waiting when a fault strikes. An open loop at each gateway caught both.

| Promises | How | Result |
|---|---|---|
| No lost write, one writer, fresh reads, keys, cancels, `If-Match`, epochs, pages, settled transfers | Three and five sites, routers of sites and hosts or none, HTTP/1.1, HTTP/2, TLS and regions. Kills, pauses, partitions, moves, evacuations, an old and an empty disk, and 14 steps of wall clocks in a patched build | Held |
| The rules for payments | 431,000 of the attempts, by four callers on each three accounts | Held |
| Writes within 30 s | 44 timed reopenings, after lost sites, lasting partitions and their ends | At most 5.8 s |
| A 429 is never applied | 37,000 of them in one run, with all stores on one core beside a load of 50,000 requests/s | Held |
| A handover loses nothing | Five CPU quotas on stores, among lost sites | Held. Few cells moved as overtaxed, and most as slow |
| A force keeps what the running stores hold | 42 cells, after their pair was killed and one of it came back | Held |
| A cut is consistent, and has the writes of its stated times. A feed has every row, and a restore every ledger, key and hold | Eleven archives, two of them on S3, each exported at four cuts, followed, restored and compared | Held |

**Finds**

- With two links of one site partitioned, [transfers from 26 cells waited for the heal](bugs/transfer-waits-for-a-link.md), though every cell served. Fixed in 3d15cb8c. Under such partitions the slowest credit went from 42 s to 5.5 s.
- S3 refuses a store whose clock is 50 minutes off, which holds back every cut. The guarantees now name that refusal.

**Tests that were changed**

| Test | Verdict |
|---|---|
| `TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe` | Narrower: its callers now declare 1 s. The old form contradicted the test of a bug that was fixed. `TestAFullGatewayServesCallersWhoHangUpUnannouncedAndDialAgain` now has callers who declare nothing, and fails if every connection is let in |
| The courier's tests in `stream_test.go` | Stricter. Five mutants of d77cecc3's retries and detours each fail one |
| The simulator's `Logged` (6acdb610) | The same comparison, without the oracle's own random miss |
| `TestCrowdedHostsMakeRoomBeforeASiteIsLost` | Stricter: its hosts have less CPU. The old form passes too |
| `TestAPreloadThatMissesAtAnyReadLeavesTheMachineAsItWas`, `TestPacedReadsWaitTogetherAndWorkInTurnWithRests` | Stricter: more fields, and more threads |
| `TestPostponement`, `TestCheckOutrunsTheStoresOnSlowStorage` | The same cases and limits |

The gateway's change has a small cost. We sent 3,000 callers, who hang up after 1 s without saying so, to one that can answer 2,000 a second. In three alternate runs of 10 s, 42abda16 answered 1,805, 1,773 and 1,787 a second, and 6e4cd2cc 1,731, 1,622 and 1,775.
The loss is in the surge's second second, which had 928, 226 and 1,423 answers for about 1,640. Callers who hang up after 0.5 s saw no difference.

**Runs that went wrong**

- On a627d4fa, with two cores shared with other clusters, a cell took no write for 63 s and the backup fell 215 s behind. `status` reported the backup, and the restore was whole. On free cores, f459698f gave that mix 5 s and 11 s.
- Two runs lost power by shutting down ext4 on loop devices. Other mount namespaces had copied the mounts, so the disks never came back. One run was recovered from its images, passed, and is counted without its holds and refunds. The other was made again with kills.
- The rig hung at the end of the run with regions. Its record passed, but was not restored.

Only before 3d15cb8c landed: damaged files, and seven sites. Not tried: upgrades, clocks' rates, forces that lose acknowledged writes, changes of sites, named tokens, the limits on holds, streams and pending transfers, and large cells.

## The cures for history, payments, tokens and events

| Promises and fixes | Commit | How | Finds |
|---|---|---|---|
| The core, through forces, restores, regions, two standbys and power loss | 27bf6743 | 2.87 million recorded attempts in 13 runs. Its checker's own test was not run again | None. The longest gap in writes was 9.6 s |
| The Go client, rates, the daily limit, cold events | 27bf6743 | 34,000 payments under faults, and aimed cases | Three, one a regression in the client |
| Partial cuts and `resend` | 27bf6743 | 13 partial restores | Seven, one a loss of archived writes |
| Tokens and events | 4616a9c7 | An upgrade under load and faults, and aimed cases | Four, one a regression of many readers' speed |
| Places, restores and consents | 30096294 to 42e746bb | Two chains of three restores across an upgrade | Seven losses, all in the new proofs and consents |
| Admission of payments | 8bea4488 | 2,639 payments through an upgrade, and floods | Four, in fairness |
| Cold reads, the crash monitor, `resend` | bd648c89 | 6,700 cold requests, six crashes, 1,600 random histories | Three, all in `resend` |

The fixes of the last four rows' finds were checked by their scripts, and have had no tester of their own.

**Seen once, with no cause found.** `verify` did not return within 120 s on a few MB with `local: 3s`. `backup start` was refused with "a restore is unfinished" just after `restore` had exited with 0.

**Leads that nobody has shown.** `apply --retire-ca` is accepted while nodes still have old certificates, which closed 213 cells. `cell force --all` took 55 s for 117 cells. `backup status` may count old cuts with a gap as restorable. After a restore, a cancel or a repeat of a large payment may answer 429 once it has handled some legs. A cold fetch may have 128 reads under way, times 256 fetches.
