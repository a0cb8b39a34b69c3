# Tests that had been loosened

Each was compared with its earlier form.

| Test | Change | Now |
|---|---|---|
| `TestDisasters` | 98e1703 stopped a site gracefully in mid-restore | It is killed again. |
| The checker's longest write | c9f0e06 left out `unknown_epoch` | That wait is measured and printed too, apart, so that neither hides the other. No bound rested on the figure. |
| Drills, with all of a site's routers down | 771ea07 excused its gateways | Kept. Gateways never go past their routers, since 2,000 of them would fill the stores with connections. They fail `/readyz`, as in a lost site, and the checker's rules on answers still apply. |
| Traces `slow`, `full` | 4e8ad24 lowered the failed-over store's work from 700 and 300 to 200 | The old demand is wrong: such a store cannot be told from a full one, and overload must move no cell by failover. The trace `half_speed` has both old inputs, and demands that the planner relieve a store of half the speed. |
| Traces `fixed_costs`, `overloaded` | 37b73bb and 9330e9a: balance ends at 146 and 82 s, not 87 and 36 | Kept. A speed is believed only once it has lasted, since the quicker rule moved up to 56 cells in five steady minutes. Every cell serves meanwhile. |
| Trace `load` | 37b73bb: a rebalance moves 28 cells, not 6 | Kept. Balance had made 10 moves before the trace's `stop`, and now has made none by then. |
| Trace `lag` | df6c373 and db261e1: 5.76 s, not 3.76 | Kept. A late path is given up at the documented 5 s. Counting a reported cut as lag was quicker, but emptied a site, and a cell then lost its only whole copy. |
| Trace `thin_site` | 5a44d50 added a hold | Kept. The case needs a cell that stays open on a tail, and without the hold it now takes its whole spare back first. The hold delays no failover. |
| The simulator's payouts | Every debit that one force gave up and another took back was excused | None is. [The books were wrong](bugs/sim-forgets-a-payout.md). |
| `TestBadCallsAreRefused` | be58afb let it ask again after `not_leader` | It does not. [The system was at fault](bugs/status-stalls-followers.md). |

## A second reading

A model that had written none of the changes read the lines that tests, drills, traces, checkers and mutants had lost or changed between ee73f9b and 44f83e7. Four tests were weaker for no good reason. Each passes with its strictness restored.

| Test | What it had lost |
|---|---|
| `TestAForcedPlanIsNotOutdoneThroughItsOwnEntries` | 44d10ab dropped its three seeds for a trace. Both are kept. |
| Drill `wrong-state` | 965ad5b dropped the demand that cells serve with a store killed. Now a cell may stay closed only as disputed, with that store as its spare. |
| `TestTheFifthMemberWaitsForStoresToReportAgain` | Its limit had gone from 1 s to 2 s. |
| `TestAStoreIsKeptWhileItHoldsCells` | It no longer checked that `Changed` fires. |

One case had left the expected failures on the strength of one seed: a storm at 1,000/s in `TestAStormEndsWithItsSurge`, which fails on 5 of seeds 1 to 12. `TestAStormEndsWithItsSurgeWhateverTheSeed` now holds it as a known bug.
The same case at 200/s fails on 2 of those seeds.

These changes are sound:

| Test | Change | Why |
|---|---|---|
| `vouch_test.go`, failover's `leap_test.go`, eight mutants | Deleted | Vouching, eras and leaps by the clock are gone. `TestASecondLeapFromOneBackupPassesTheFirst` now also sets the clocks back by years, and [histories](histories.md) have their own mutants and model. |
| `fork_test.go`, the drills of restored members | Moved | All cases remain. The fifth member must now take the others' log, where it had to exit. |
| `member_test.go`, traces `all_restart` and `recover` | Three or four restarts cause a leap; it starts 20 ms later | Not leaping lost writes. Five restarts keep their 2 s, and both traces' cells serve as soon as before. |
| The door's test of an abandoned request | Replaced by `TestARetransmittedWriteWaitsForTheCloseBehindIt` | That has the kernel really drop the request, and counts the writes that ran. |
| `TestThrottledHostsShareAFullStore`, `overload_test.go`, `declared_test.go`, `TestReadErrorsCostNothing`, `TestNewCertificatesAndStoresDropNothing`, drill `no-controller-midway` | Rearranged | No bound is looser than in ee73f9b. Every shape now runs, and late read errors and closed cells are no longer excused. |
| The simulator's `Created` | A repeat may show version 0 | It is the first answer again. Only an order that could have opened the account may get it, and only one. |
| The simulator's `lost-write` | Two old disks may lose entries | Only in `OldPairs`, and only above what the spare has. |
| The simulator's `stale-applied` and `two-writers` | A plan may commit before its promotion | Only what extends the applied log and is on every disk of both pairs, and `lost-write` then guards it. The five `joint-` mutants are caught, `joint-read` by a trace and by none of 300 seeds. |
| Trace `restart` | A write in doubt is dropped, not committed | Its caller was told `outcome_unknown`, and no standby had checked it. |
| `TestPlantedFaultsAreFound` | The odd copy is the spare's | The sweep mends the pair's before `verify` comes. `sound` still needs every copy read. |
| `TestALostCreditIsAProblemAtOnce` | The audit gets a second reading | `TestAReceiverThatWasReadEarlyHasLostNothing` shows that one reading cannot tell. |
| `TestClosedCellExpiresNoCutAndLosesNoWriteOnceItOpens` | The cell's home is gone too | With its home, a closed cell no longer stops cuts, which the test needs. |
| Mutants of `both-report`, `greater-last` and `reach-marker` | They remove the floor's rules too | Those would hide the removal, and have their own tests. |
| Trace `half_speed` | Replaces two inputs of `slow` and `full` | Overload must move no cell by failover. `TestAStarvedHostLosesItsCellsHoweverBusyTheRestAre` holds the other side. |

## A third reading

Another model, which had written none of the changes, judged what the first table had kept on its authors' word, and what it had left out. Its runs shared six cores with other work, often with 30 or more threads waiting for them.

| Test | What was tried | Verdict |
|---|---|---|
| The hold in `four-old-members` (33b2a2e) | One run without it. The backups then lacked some moves, and with site e cut off 16 writes still failed after 30 s. All succeeded after the heal, and 8 cells stayed short of `serving` | The system is right: such a cell [waits for `recover`](../docs/operations.md#most-members-restart). But the hold had left that case out, so the drill `four-lose-a-move` now has it. It passed both of its runs |
| Drill `concentrator` | Nine runs on crowded cores, and none passed. Three failed before the first fault, five on an answer of 1.3 to 4.4 s, and one on 244 failed requests. All six that reached the checker passed it. In the last three, all but 23 of about 4,300 answers over 1 s came as the drill ended, when it sends 12,800 writes at once. Once most other work had left those cores, eight runs of d843cba all passed, with slowest answers of 0.77 to 0.89 s | The limit stays, and the failures are put down to a lack of CPU. The margin is thin even on six cores, so run this drill alone |
| Five drills at `--parallel 8` | Not run, as it takes 32 free cores. The five were not named | Nothing was loosened for them but the manual, which now asks for four cores a drill. [Earlier failures with under two each](results-faults.md) gave no wrong answer |
| The search that stopped at 28 GB | A smaller one, `-filling -disks 1 -damages 1`, got 70 s of CPU and did not finish either | No test lost anything, as it never had this search. The gap stands, and [its entry](log-relay.md#limits) says so: only walks combine damage with writes |
| Traces `slow`, `full` | Read. 4e8ad24 also cut the CPU time of the store whose strain comes and goes. With the old input it is not failed over | Sound. A store with its share of the CPU and half the usual work looks like a full one. `half_speed` demands that such a store is relieved, which takes a minute where a failover took 2 s |
| Traces `fixed_costs`, `overloaded`, `load` | Read | Sound. Every move is a planned one, and the first two still demand 45 s of rest. In `overloaded` the busiest store ends at 3.37 s of work, against 3.61 |
| Trace `lag` | df6c373 also gave a full machine to the case of a queue that drains now and then. With the old input the store now loses its cells | Sound. That store's writes waited 1 to 3 s throughout, with nothing to show that it was full. The 5.76 s are the documented 5 s and the 750 ms that make a path late |
| Trace `thin_site` | Run without the hold | Sound. The cell takes its spare back, and still fails over at 4.96 s. Only the hold reaches the case that the trace is for |
| The routers' excuse (771ea07) | Read | Sound. It applies only while every router of a site is out, and the manual says that gateways never go past them |

It also read the lines that tests, traces, drills, checkers, the model and mutants had lost or changed between 516a679 and 1db9bd0. These were weaker than they looked:

| Test | What was wrong | Now |
|---|---|---|
| `TestALogSourceThatCannotReadHandsOverFromMemory`, `TestARestartedLogSourceThatCannotReadDoesNotHoldItsCell` | No line had changed, but since 4fa2bba their home was not ahead. Both passed without the preload of entries, and with an unsound copy that lets go of them | Both check that the home is ahead. The second catches both removals. The first could not, since its home may drop the write, and has [another case](bugs/unsound-source-lets-go.md) |
| The mutants `unsound-source` and `unsound-handover` | They survived the test that was written for them, also on 516a679, and their packages' traces | `TestALogThatCannotBeReadIsLeftAlone` bounds the epochs, and catches the first. The second also removes the check of a hand-over's size, which hid it, and is caught |
| `TestAWrongStateThatIsNotYetSweptIsNotArchived` | d43b00a cut its ledger to a quarter with the fix, which helps the sweep to find the row first. It is then skipped | It has its 400,000 entries again, and passes |

These changes are sound:

| Test | Change | Why |
|---|---|---|
| Trace `stamp`, and the simulator's joint plans | A plan takes requests of its own epoch | Only once it serves jointly. A caller is still never served outside its stamp, and the simulator now also checks each answer's epoch and store |
| `TestAnInquiryAfterAFailedPlanDoesNotCoverTheNextPlan` | The stamp is 7, not 9 | A stamp of 9 is no longer sent early. The test fails if the inquiry covers the epoch of the opening |
| Traces `reach`, `forced-old-tail`, `dispute-*`; `TestALogOutOfReachIsRelayed` | The standby holds the write in doubt, or loses one. Refused entries are in no log | A home no longer writes first. The mutants `reach`, `relay` and `relay-leads` are caught |
| The mutants `standby-ack` and `joint-next` | They also remove the home's wait for its standby | That wait hides them: the old forms pass the replica's traces and 60 seeds. The new ones fail as `not-durable`, `joint-next` on only one of those seeds |
| `TestAHalfClosedPipelineThatOverfillsTheWindowIsNotPaidAfterAPause` | One write is subtracted | The pause itself costs that one, so the old count could never have passed |
| The simulator's `steadyStores` | A store that has just failed is left out | It would have been 40 ms later. `heldBy` has lost an exclusion, so forces are held to more |
| The tests of a restored cluster's origin | The members supply it | The demand on the marks is the same. The origin must now come with every message of records, and outlast restarts |
| The admission tests | A seed may come from a test's name | No bound or shape changed, and failing seeds joined the expected failures |
| `TestAnInputThatIsTooLongIsRefusedUndecoded` | Replaced by a test that such bodies are decoded one at a time | Measuring the raw text refused bodies that ee73f9b took |

## A fourth reading

A model that had written none of the changes read every line that tests, traces, checkers and mutants had lost or changed from 73cb616 to edb9686. Three had lost something:

| Test | What it had lost | Now |
|---|---|---|
| The simulator's `force` (d2243b5) | It excused a store that any member took for dead while it believed that it led, also one that was deposed and cut off | Only the newest leader's verdict counts. The seed that the change was for still passes on d8ab982, and so do 800 of `TestForces` |
| `TestClosedCellGetsANewSnapshot` (378d69b) | It had demanded cuts beside such a cell, and now demands the wait | The wait is right, since nothing can check that snapshot. The old demand is a known issue: `TestCutsGoOnWhileAClosedCellNeedsASnapshot` |
| `TestACutsAgeDoesNotRestOnWallClocks` (209361b) | Homes that are an hour behind became an expected failure | 211ff01 fixed that. All three offsets must pass again |

These changes are sound:

| Test | Change | Why |
|---|---|---|
| The simulator's payouts (030ffa6) | A debit that a force takes back keeps its payouts | Only the very same line does, to the microsecond. An exemption went |
| `age_test.go` (211ff01) | A cut's age is a round longer | It is still demanded exactly, now at every member and through whole uploaders. The old figure was no upper bound. The bound on memory has its own test |
| `mendAndRestore` (378d69b) | It opens closed cells that await a snapshot, and then waits 25 s more | Only if there are some. It first demands that no open cell awaits one, and that the backup says it is stale. Every announced cut must still restore |
| `TestOnlyAFirstSnapshotGoesUncheckedAndIsThenReplaced` | Deleted | None goes unchecked now, as the case `filling` demands |
| `TestBackupGoesBackToTheArchiveThatAMistypedStartEnded` | It gives `--retain` | It also demands the refusal without |
| The replica's rig | `+` reads a page as the wallet does; `~` is the old scan | The pages' tests now take the wallet's path. With the old rig `TestARowOfALongPageIsCheckedOnce` fails, since a plain scan now waits until it is swept. That is [the cost of a fix](bugs/lost-row-is-read-as-absent.md), as such a scan could skip a lost row |
| appkit's rig | It refuses a command of over 1.5 MiB | So does a gateway |
| `TestALogSourceThatCannotReadHandsOverFromMemory` | Its write is acknowledged | Stricter, as the home may not drop it. The old case is kept under another name |
| `TestCopyYieldsWhenItsLinkGrowsThinAndRecoversAfter` | 90 s for three periods | Those were 90 s. Its bounds are the same |
| The model of overload | A store refuses a dummy, and pays for that; a site may have two routers | No bound, seed or shape of an earlier test changed. Two expected failures must now pass, one of them in a second shape |
| Two tests of a feed's torn file (2b41c05) | The cursor says that rows were being written | It is saved so before any is, and a cursor of ee73f9b reads the same way. A changed file under a cursor at rest has its own test |
| `TestFeedGoesOnInAFileThatWasTruncatedAndHasGrownAgain` (2b41c05) | Torn just after a quote that could end the row, the feed must exit with 1, where it had to go on | A whole row that was saved without its line end has the same bytes, and cutting that off loses it. The file must be left as it was, and every other byte is held as before |

## The model of overload

[Shedding by bands](shedding.md) had loosened these, against 37f6551.

| Test | What it had lost | Now |
|---|---|---|
| A store's longest wait | 300 ms, for 100 | 100 ms again, and it passes |
| `TestSlightOverload` | The bound on that wait | It described the windows, which kept a burst at the gateways. A burst now waits in the store by design. In its place, callers' p99 must be under 1.5 s. In 37f6551 it was 1.58 s, and now it is about 1 |
| `TestStoreUnderAQuotaIsKeptBusy` | A store's sleep ran out during a stop | The first accounting is back. The test fails, and is a known issue at 90% |
| `TestAStoreThatSharesItsCoreKeepsUpWithALoadThatFits` | The worker's batches | It drives them again, and passes. In 37f6551 it was a known bug |
| A hot cell with 2,000 gateways; a feeble store on seed 4 | Marked as known bugs | Both pass, and the marks are gone |
| A storm's onset with 2,000 gateways; throttled hosts with callers of 1 s; a partition at hosts 95% busy; callers of 250 ms | Marked as known bugs | They [still fail](overload-limits.md#still-open), at their first bounds |

## A full run of the mutants

Two survived. `preload` had a test that `mutate` did not run. `refused-entry-dropped` had lost its tests without a line of them changing: since entries go to the standby first, a home forgets the unchecked ones by another rule.
The older rule still covers an entry that a filling standby took, and `TestAWriteInDoubtThatAFillingStandbyTookIsNotCommittedUnchecked` now catches its removal.
A third, `scan-checked`, no longer compiled, and is caught now that it does.

The harmless variant `small-limits` failed seed 21000000000029 of 330 that were tried. With three messages in a batch and syncs of 40 ms, 153 waiting transfers took 60 s to arrive, and the bound is 30. None was lost. The variant and the bound were left as they are.

## On two cores

`go test ./...` of ad49743 took 69 minutes on two cores of a busy machine. `TestALoadedClusterIsUpgradedNodeByNode` failed, because 3,791 requests did, though every answer was right.
Alone on two such cores it failed with 48, and the same test of ee73f9b with 1,111. Its lab has 25 nodes, and allows no failed request. The test was left as it is. The only other failure needed the network, which that run did not have.

## A fifth reading

A model that had written none of the changes read the lines that tests had lost since b09e398a in the store, storage, the backup, routing, the router, the drills and the controller's failover, and most of those in the gateway and the simulator.
It left out the model of overload, and did not reach the tests of the transport, the load or the wallet's rig. 82c9955e restores these demands, and all pass:

| Test | What it had lost | Now |
|---|---|---|
| `TestInboxCountsNoBytesAtRest` | Deleted with the old inbox. Its successor took whole queues, of messages of one size | Back, for the new inbox |
| `TestRoutersPassOnASlowReplyToAHurriedAttempt` | Deleted with hurried attempts | `TestRoutersPassOnASlowReply` |
| `TestAHurriedWriteIsNotReroutedForACallerWhoHasGone` | Its successor had no change of route | `TestAWriteThatHasLeftIsNotReroutedForACallerWhoHasGone` |
| `TestReturningSpareIsFedAtThePaceHoweverLargeItsEntries` | Its successor had entries of 32 KiB, not 200 | It has both, the large with their old allowance of two entries |
| `TestTheFirstLeapPassesAnyThatWasNotReserved` | It retires the missing store, and did not show that this was needed | No leap may come before |
| The simulator's order of states (35bc34b3) | Any step from open to open passed. The model has only a change of spare | The pair must stay, also from serving to serving |

`TestInboxServesPeersFirstAndCellsInTurn` has no successor for its first half: that peers come first is now only the order of two calls in a worker's turn. The tests of a batch's size went with that mechanism.

Two regenerated traces (898007d7) are as exact as before, but record a worse balance. In `pile_up` the fullest site has 115 homes where it had 87, and evening out ends after 27 s, not 9. In `partial_cuts` it has 103, not 95.

These changes are sound:

| Test | Change | Why |
|---|---|---|
| The compaction tests | Every count is doubled | So is `compactAt` |
| `TestNewKeyCostsLittleWhenTheFiltersDoNotFit` | One more page | It asks for one more key than the quotient. The bound is exactly a page for each |
| `TestRealEngine` | 100 seeds, not 30 | The first 30 stay, and a merge is now demanded too |
| `TestOneMemberAtATimeMovesToAnotherSite` | Two refusals went | Sites may now change. `TestSitesComeAndGoOneAtATimeAndKeepTheirIDs` has the new refusals |
| `TestAllStreamsMayBeResetAtOnceAndNoneIsThenRun` | Streams open in batches | All 4,096 still wait, and are reset at once |
| `TestLostWritesAreSentAgainAsTheManualSays` | Its steps moved to `resendsteps_test.go` | They follow the manual, and equal balances are still demanded |
| The router's tests | Rewritten on real connections | Both keep their demands |

## A sixth reading

A model that had written none of the changes read what the fifth had left out, against 37f6551.

| Test | What it had lost | Now |
|---|---|---|
| `TestSlightOverload` | Any bound on the wait in a store, which is now 1.4 to 1.6 s where it was under 100 ms. The bound on p99 that replaced it left out routers | The p99 holds in both shapes, and the wait may not pass 0.6 of the callers' patience, the documented start of an overload. **The old 100 ms is not restored:** it contradicts the design |
| `pages_test.go`, deleted with the sweep | Its successors put a wrong row only under a lookup, and under a scan only a missing one | `TestAPageWithAWrongRowIsNotAnsweredHoweverOftenItIsRead` is back. It leaves out forged rows of history, as the guarantees do. Its other cases are in `TestWhichReadsWaitForTheStandby` and `TestNoScanTakesARowThatTheHomeHasLostForAbsent` |

`TestSlightOverload` never demanded it, but in its surge 37f6551 failed no attempt and served 100% of the capacity, with a p99 of 1.6 s and 2.4 to 2.8 s afterwards. 6dc728f0 fails about 24,000 and serves 93%, with a p99 of 1.0 s and 0.2 s afterwards.

These changes are sound:

| Test | Change | Why |
|---|---|---|
| `TestASegmentThatTheArchiveLosesIsFoundAndAloneUploadedAgain` | A `SegmentWatch` must see the loss, not the checker | That job moved, and the leader runs the watch. Both must still pass a sound cut |
| The page's tests | Tab returns to the found cell, not to cell 0; one test uses HTTPS, and runs a remedy as pasted; one headline is reworded | Each demands as much or more |
| The tests of the transport and the load | New signatures, and `long.Test` | No bound changed. The event loop's now also change the number of loops as they run |
| appkit's `earlier_test.go` | Deleted with the search for old keys | Three cases replayed a key of ee73f9b under a changed struct, and now get `key_unmatched` with the result. That is a [weaker promise](bugs/old-key-search.md#the-end-of-the-search), which the changelog gives. `repeat_test.go` demands it, and bounds a miss's cost |
| The backup's `compare_test.go` | Deleted, as no standby is asked | `TestAStateIsArchivedOnlyIfItAddsUpToTheLogsDigests` has the same ending: no wrong value is archived, and the next home's state is |
| `age_linux_test.go` | Deleted | It was a benchmark, with no demand. `BenchmarkHistory` follows it |
| The model's `servesWithoutQuorum` | New | It is not vacuous: 77 of 5,000 walks reach its demand, 30 of them after the switch. Without the rule `switch-serves`, walk 405 fails in it |

`TestEveryDrillIsDocumented` changed in this reading, and has had no second reader. The manual no longer lists the drills, so it demands a summary for `drill --list`, and a new test demands that each drill which the guarantees name exists.

## Unread answers under the race detector

`TestUnreadAnswersAreBounded` once failed under the detector: its payment got 503, "not applied". It asks for about 500 tables of cells at once, and the run took 2 s.
By our reading the loop took that turn for a pause, after which it gives up the writes that it held. The test now asks ten at a time, reads as little as before, and keeps its assertions. It has had no second reader.
The gateway has since made the table once for each change of routes, and the test has its burst back.

## A loop that is behind, on a loaded machine

`TestALoopThatIsBehindLetsFewInAndLeavesTheRestToTheKernel` failed once. Its loop was late only while the test's own goroutine kept it busy, and its crowd had to dial within 0.4 s.
The worker now always has work, and the loop is held while the crowd dials, so a slow machine only makes the turns later. The counts and both assertions are as before.

## Failover's tests, and a second full run of the mutants

All 184 mutants of d6b103ec ran, each until its first catch. Two of the wallet's seemed to survive: `mutate` stopped after three failing markets, which had broken other rules. It now looks at twenty, and catches both.

| Test | Change | Why |
|---|---|---|
| `TestMarkets` | Its inspection has 512 reads under way, each lot with 30 s, where all had 30 s together | [That timed a cell's throughput](bugs/callers-starve-transfers.md), and no promise |
| Replica's traces `trimmed` and `forced-trimmed` | An empty next standby now skips, where it took a full copy first. The second names a holder, and still takes one | [Skipping the log](skipping-log.md) |
| The controller's traces `pile_up`, `partial_cuts` and `floor` | Homes are spread sooner, and a base is one higher | The behaviour changed |
| `TestACellOutlastsTheQuorumThoughOnlyGatewaysHeardOfItsMove` | It asks a write of every gateway, and also tries a change of spare | It is no longer expected to fail |

## A seventh reading

A model that had written none of them read every changed or deleted test from d6b103ec to 36c8bd20. One had lost a demand: a market's inspection in the simulator had 30 s for each 512 reads, on every seed.
It [again has 30 s in all](bugs/callers-starve-transfers.md). That change has had no second reader. These are sound:

| Test | Change | Why |
|---|---|---|
| `TestTheAdviceForTwoLostSitesWorksAndThePageOutlivesItsServer` | Both sites are paused at once | That is its premise, and no assertion changed |
| `TestALoopThatIsBehindLetsFewInAndLeavesTheRestToTheKernel` | The loop is held while the crowd dials | The same counts and bounds |
| `TestEveryDrillIsDocumented` | Summaries, and not the manual's list | Each drill is still described, and the guarantees' names must exist |
| `TestAKeyThatACachedBlockHasLostIsNotTakenForAbsent` | It spoils the index, as rows are no longer cached | It now also shows that the fault hides the key |
| `TestChoresThatFindNoGapAreDoneInATurn`, and the loops' governor's test | Replaced, and deleted | Each went with its design. The delay of chores is still bounded |
| The traces `trimmed`, `floor`, `pile_up` and `partial_cuts` | New outcomes | They follow the skipped log, the higher base and the spreading of homes |
| `TestTrialOnManyHosts` | The run starts in 10 s, not 8 | That is no limit on the product, and it demands more of the report |
| The wrong rows that the simulator excuses | Fewer | Stricter |

## An eighth reading

A model that had written none of them read what tests, traces, the simulator and the models lost or changed from 7952cbfe to 92a8e50d. These demand less than they did:

| Test | What it lost | Verdict |
|---|---|---|
| `TestDamagedLogIsSetAside` | Deleted. Its successors cut no power after a start on a damaged log | Only its demand that sound entries go too was wrong. It is back, and demands that they stay; that has had no second reader. So is its demand that the file in `log.damaged/` outlast a power cut, which failed until `setAside` synced that folder and its parent |
| `TestAReturnNeitherFetchesNorReadsWhatItHas`, renamed | A return may read its whole history once | **Weaker,** as the [cost of a fix](bugs/kept-state-unchecked.md). The bounds on fetching and on the source's reads stand. [A second reader](bugs/kept-state-unchecked.md#a-second-reading-of-the-bound) found the old bound wrong |
| `TestATransferThatHadCompletedIsPaidAfterARestore` | It was expected to fail, and passes as it now sends a correcting transfer itself | **Weaker.** It proves [the manual's new step](bugs/paid-transfer-now-returned.md). A restore still returns the transfer |
| `TestTheViewIsSteadyAndHonestWhileCellsCannotFailOver` | The page may stop being live after a stall of 0.5 s | **Weaker:** a member's own slow answer excuses it, as a starved browser does. A live view must still be steady |

These are sound:

| Test | Change | Why |
|---|---|---|
| `TestDamageAtAStartIsCounted` | One copy, not two | A flipped byte no longer costs the whole log. The count is still exact |
| `TestDamageToAKeptStatesSegmentIsFoundAsItIsReused` | Always found before the install | Stricter |
| `held_test.go`; traces `early-writes`, `early-overtaken`, `joint-read-outlived` | A commit waits until the standby has the promotion | The old ones demanded [the bug](bugs/lost-promotion-loses-writes.md). They still catch `held-promoted`, `early-commit` and `stale-waiting-read`, which were run |
| Trace `poison`, `TestAnAppendOnlyRowIsNeverChanged` | A failed call is undone, and the term goes on | Nothing of the write is kept, and a wrong copy must still stand down |
| The model's `leap-waits` | Tried beside a bad disk | Without one, all 281,693 states are now sound with the rule removed. No search of all the rules was dropped |
| The model's leaps and snapshots | A bad disk may meet a missing store; no snapshot from before a lost state | More is searched. What is left out, `MayHideRecord` or `install` refuses, or the guarantees' assumptions exclude |
| `TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection`, `door_linux_test.go` | Answers are paced by the clock, and do not spin | The gateway still fell behind in ten runs of ten, and both passing tests pass with the spinning too. The expected failure has a heavier load, and its pattern demands that some caller is told |
| `swamped_test.go`, and the full gateway's thinning | A skip is now a failure; callers with no declared time-out are added | Stricter |
| `TestANodeThatStartsWithoutAStoreInUseTakesItBack` | Replaced by its opposite | It demanded [a bug](bugs/removed-store-let-back-in.md). But it also kept restarted nodes in agreement with running ones: at 664bbe2d, a store that was removed while down and came back closed cells once the others restarted |
| `TestCutsGoOnWhileAClosedCellHasNoHome` | Replaced | [No truthful design passes it](bugs/backup-closed-cell.md) |
| Forces in traces, `origin_test.go` and the simulator | They confirm that the pair has stopped | Only where it has. The refusals and the kept entries are as before |
| Traces `all_restart`, `recover`, `stuck`, `lag`, `link_cut` | 30 ms more, new wording, other homes | They follow the fixes, and are still exact |
| The expected failures of currencies, lost segments and two cut links | Moved, or unmarked | Each demands as much or more |

The rest are new signatures, a step that founds the cluster, and rigs that can do more.

## A ninth reading

A model that had written none of them read the same from 92a8e50d to 8635d2b7, and the restored test of 847f7afd. It judged from the code, and ran no mutant.

| Test | Change | Verdict |
|---|---|---|
| `TestANewStoreReopensCellsThatHaveOneSiteLeft` | Now expected to fail | **Weaker,** and listed: its fix [lost writes](bugs/retired-site-vouches-for-new-store.md). Its other demands are in a test that passes |
| `TestNoLeapMissesANewStore` | Retired stores may boot or be retired again. None that knew of the new store is retired once that is in use | Stricter in the first, and both old refutations stand. **Weaker** in the second, which the controller does not enforce. With that step the model loses writes: it is now a case, and a known issue |
| `TestDamagedLogIsSetAside` | Restored | Stricter about entries, which must outlast both power cuts. Still **weaker** than in 7952cbfe: it looks for the damaged file before a cut, and not after |
| `TestThousandsOfTimersThatFallDueTogetherAreOnTime` | Unmarked. Its store's turns take no time | The same count and bound, but **narrower:** it says nothing of a busy store |
| The simulator's `onlyAnAuditShows` | Also a wrong row in the files of a table that is not loaded | It asks less of `Reread`, and is sound: that is the model's `audit-unproven`. A loaded table or a bad checksum is not excused, and the audit must still fail |
| `TestTheViewIsSteadyAndHonestWhileCellsCannotFailOver` | Stalls are measured against an idle server | Stricter than at 92a8e50d: a slow member excuses nothing. A probe that failed would have counted as a stall from then on, which is mended |
| Forces in traces, the drill `force` and `TestAForceOntoANamedStoreGivesWayToAVerifiedHome` | They confirm that the pair has stopped | Sound. The old ones demanded [the bug](bugs/force-after-replace-two-homes.md). No outcome changed but for its wording, and the trace and the drill still demand a refusal without that word |
| The simulator's `pairHasEnded`, and the model's `force-fence` | One restarted member allows the word. The marker is no fence | Sound: it is the manual's condition, and no check of two homes changed |
| `TestANewMachineIsNoFenceForAForce`, `force_shown`, the tests of bursts and of stalls | More cases, or unmarked | Stricter |
| `TestARunningStoreWithCopiesLeavesOnlyIfItIsRevoked` | Its dead store is retired | Sound. The old case was [a bug](bugs/removed-store-returns-closes-cells.md), and a new test demands its refusal |

The rest are helpers that were moved or can do more, a field that was removed, and the mutant `learn-quorum`, which follows its line.

## A dispute that the spare had joined

`TestADisputeBetweenProvisionalCopiesEndsWhenOneIsDiscarded` failed once on a busy machine. After the home's copy was discarded, the standby and the former spare were in dispute. We infer that the spare had been filled from the home, which starts first; the logs were not kept.
The runbook says to discard such a spare too, and the test now does so, in that one state alone.

## The engine's excuses

A model that had written none of them read the three excuses of `TestRealEngine`, with ce2b7819 and 9fc52413. It judged from the code, and ran no mutant.

| Excuse | Verdict |
|---|---|
| `mayMisread`, as of 9fc52413 | **Weaker than it need be.** Once a write buffer has lost a row, any unproven value passes for that key, and not only one that the row once had. A proven value is still not excused |
| `mayMisread`, from before | Any unproven "no such row" passes on a store that has any planted row. Planted rows are matched in every cell, and also after their state was replaced |
| `awaitsAudit`, ce2b7819 | **Weaker,** and sound as far as it goes: only the planted value passes, and only if an audit then fails. But the copy is handed that audit's error, which the real `Reread` would not give. So this test no longer shows what a copy does with that answer |
| `onlyAnAuditShows` | It hides the same, and took any value for a planted key |

They are now one rule, `mustShow`, which names the first check that has to show a wrong answer. It is stricter in the last row, where the planted row must now explain the value, and otherwise the same. The first three weaknesses remain, and the test is still not deterministic.

## A tenth reading

A model that had written none of them read the changes from 6b007398 to d3c26b4d. These demand less than they did:

| Test | What it lost | Verdict |
|---|---|---|
| `TestNoLeapMissesANewStore`, `TestAStoreUnderALostOnesName…` | A retired store stays down, unless some node has heard of the later file. A retirement may let a new store in | Stricter in that any store may be retired. **Weaker** in the rest, by [a new assumption](bugs/new-store-never-second-site.md): where the old rule kept cells closed, a retired store that returns can now lose writes |
| The drills' `refuses` | It sleeps for `MaxLease`, so a home that is cut off may now answer reads for 1.2 s, not 0.4 | **Weaker,** with no edit. Only a full pair asks for over 400 ms, so the drill should wait that long. The traces still catch a home that always asks for the most |
| `TestADisputeBetweenProvisionalCopiesEndsWhenOneIsDiscarded` | It may discard the spare too | **Weaker:** a spare that differs for any reason passes. It should show that the spare had the discarded home's digests |
| The simulator's `SendParcel` | An urgent parcel takes at most 0.5 s | **Easier,** and the test of a skipped log passes only by it. It mirrors the real store, but the tests of `backfill` and `replica` pass if that paces such parcels |
| The simulator's `record-not-durable` | A usual next pair may copy its log before its record is durable | **Weaker,** by [the new rule](bugs/slow-syncs-close-cells.md#safety) alone. It caught two planted bugs: every plan joined eagerly, and no wait for a record |
| `small-limits` | Three tests of long logs are skipped | Two fail under it. `TestALogThatIsLong…` passed at 3bac94b6, and could come back. The mutant did not compile from 80784a9a until 83899cec |
| `TestTheLargestHolderIsEvictedAndCountsUntilItIsFreed` | The largest leads elevenfold, not by 6 kB | **Weaker than it need be:** size classes of 256-fold pass. Just over twofold would do |
| `TestAHoldWhoseTimerIsLateCannotBeCaptured` | Deleted with [its fix](bugs/cards-capture-late.md) | The behaviour remains, so it should be an expected failure |
| The two expected failures of storms that outlast a surge | A failure with no surge also counts | The tests are stricter, but a fix of the surge alone would go unnoticed. The control needs a test of its own |
| The rollout's nodes, since ddbd75eb | Each starts with `Setsid` | Sound: no demand or limit changed, and a lab does the same. It does give them more of a busy machine, and its commit does not say why |

These are as strict, or stricter:

| Test | Why |
|---|---|
| Traces `promise`, `forced-tail` and `forced-abandoned` | They follow `MaxLease`. `promise` fails if a start assumes 400 ms |
| Six traces with an entry of the plan's epoch | The answers and states are the same. `early-abandoned` still catches `early-commit` |
| `TestFaultsOfSingleMachines` | At most 60 s, where it had 90. It is now [held to 30](bugs/slow-syncs-close-cells.md#held-to-30-s) |
| The steps after a restore | The old remedy has a test of its own. They fail if no transfer is kept in doubt |
| The tests of `cell accept` | The mended row must be exact, and one that cannot be mended is still refused |
| `TestTheDefaultCurrencyIsNamedOnceDespiteAForce` | It demanded a refusal that the true name also got. There must still be one name |
| The tests that lost their marks | The same demands. That of a log source far ahead catches the old 1,024 entries, but not a preload of 2 MiB in place of 12 |

The rest are new cases, rigs that can do more, and mutants that follow their lines.

## Restores with transfers in doubt

Since c0e17d23, a transfer in flight whose payee is missing [stays pending after a restore](bugs/paid-transfer-now-returned.md). `TestDisasters` and `TestArchiveOf37f6551Restores` demanded that it is returned by itself, and failed.
They, and two more that restore such a load, now repeat those transfers alone, as the manual says, and then demand the same sums and endings.

## A race in the test of a renamed folder

`TestFeedGoesOnWhenAFolderAboveItsFileIsRenamed` failed once. It renames the folder and then links the old name, at the instant of the feed's poll. A feed that looks in between rightly stops.
With that gap widened it failed 12 times of 12, and never once it first let the poll end. It now does so, with the same demands.

## After the tenth reading

Four of its findings are mended. The drills' `refuses` waits 400 ms again. `TestOnlyAnUrgentParcelOutrunsThePaceOfABusyStore` holds the real store to the simulator's rule that an urgent parcel waits for no pace, though not to its half second: a cold link starts slowly.
`TestAHolderOfOverTwiceAsMuchIsEvictedBeforeOlderOnes` has the twofold lead. The late capture is [fixed](bugs/cards-capture-late.md), and has tests again.

## An eleventh reading

A model that had written none of them read the changes from d3c26b4d to a70cdaa8. Three tests had lost a demand needlessly, and pass with it restored:

| Test | What is back |
|---|---|
| `TestATransferInDoubtIsReturnedOnce` | The timer fires after one day. It had been given two |
| `TestALogThatStandbysSkippedIsPassedDown…` | Its four runs in which no parcel is lost, beside the new ones |
| `TestAForcedCellGetsTheDefaultCurrencysNameBackByItself` | The naming cell is a rewound one |

These demand or promise less than they did:

| Test or promise | What it lost | Verdict |
|---|---|---|
| The first promise | Two old disks stopped a cell if *any* running node knew better. A gateway must now reconnect in 4 s, and a `recover` that warns may lose writes | **Weaker.** The known issue's test passes unchanged, but [its limits](bugs/stale-site-reopens.md#two-old-sites) are no longer listed as a bug. One of them, a sum that hides a later epoch, is not in the promise either |
| The fourth promise, and the simulator's operator | After most members restart beside two wiped sites, every cell waits for `recover` | **Weaker,** as the [cost of a fix](bugs/stale-site-reopens.md). With the old operator, seeds 4, 73, 77 and 219 of 300 are stuck |
| The same promise, and `TestARolloutOfNoNewStoreHoldsUpNoFounding` | A file with a new store may hold a founding up. The test checks a flag, and no leap | **Weaker:** [that part](bugs/rumour-of-file-stops-failover.md) of the known issue was not fixed, but became a condition of the promise. The wait prevents lost writes |
| The expected failure of slow syncs | Its five seeds pass, and it has 549 and 669 instead | The same bound, but **both passed until the fix,** 2ade6ce5. Nothing shows whether it made their faults or only moved them |
| The two expected failures of storms | The control's callers wait 6 s. A run is skipped if the control fails, or if it passes and the capacity has risen | **Weaker:** no test shows the failures with no surge, and those can still pass for the surge's. A fault that fails patient callers is a skip. A wrong answer still fails |
| The known issue of a badly starved store | It now names a site that is lost as the store has 1% of a core | **Narrower than the evidence:** two stores at 1.6% [also closed a cell](overtaxed-stores.md#a-starved-store-with-the-last-copy), with the site lost earlier |
| The model's `holders-keep` | Its walks start from an opening | **Narrower:** the old walks found nothing in 80 s. The mutant passes 30 seeds, and a directed test catches it |
| `small-limits` | It also shrinks `longLog`, and skips one new test | **Easier,** and sound: that bound assumes the real window. `TestALogThatIsLong…` is back, and had failed under it since be7b011d, on a holder 12,000 entries behind |
| Traces `all_restart`, `floor` and `force_origin` | A leap comes up to 4 s later, and two steps run that much longer | **Weaker** by that wait for gateways. The same cells stay closed |
| `TestAQueryThatAwaitsATimerIsAnsweredOnAFullDisk` | Its query offers a result | **Narrower:** one that offers none is still refused. The wallet's offer one |

These are as strict, or stricter:

| Test | Why |
|---|---|
| The restores of c68267fa | Only a transfer with no payee is repeated, and it must then be returned |
| The renamed folder of 42489090 | It only lets a poll end first |
| `TestADrillFailsIfWritesAreLost` | Its gateways end before they can prevent the loss, which the drill must still find |
| `TestAMemberOfAnEarlierPairSkipsOnlyOnce…`, and the model's `stuck` | They follow the new rules. The mutants `holder-settles`, `holders-listed`, `bridge`, `chain` and `chain-covers` were run, and caught |
| `TestAStoreThatVerifies…`, `TestNoCellGoes30s…`, and the forces of transfers in doubt | Each old case is among the new |
| Traces `force_unreached`, `partial_cuts` and `forced*` | They follow the fixes, and are still exact |
| The other tests that lost their marks | The same seeds and demands |
| The tests of a lasting flood, and of the members' files | They fail with their fixes undone. A caller in a flood may still wait 8 s |

The other known issues that went were judged from their tests and journals alone.

## A twelfth reading

A model that had written none of them read the changes from 3211a523 to 817056e6. No test had its limit, workload or seed eased.
The new mutant `joint-served` passed the replica's traces and the directed tests of joint service. A trace of that name now catches it.

These demand or promise less than they did:

| Test or promise | What it lost | Verdict |
|---|---|---|
| `TestACellReopensInTimeThoughSlowSyncsMeetFlappingLinks` | Its mark, and its known issue | The same seeds and bound, but **seed 669 passes by a change of timing,** in 28.8 s of 30. [Its cause remains](bugs/slow-syncs-close-cells.md#flapping-links), and no seed of the 1,000 now shows it |
| The fourth promise | After most members restart, two damaged logs hold cells up as two lost ones do | **Weaker,** as the [cost of a fix](bugs/stale-site-reopens.md#two-damaged-logs). The promise had not said so, and now does |
| Trace `force_tail` | A force's second plan comes 0.85 s later | **Weaker** by the [wait for late reports](bugs/force-outruns-a-report.md). It is the same plan |
| The known issues of a slow drain, and of fees that gather | Both moved to the manual | **Not fixed,** but now called limits. Neither broke a promise |
| The model's 50,000 walks with `-skip -filling -joint-trims` | The run went with that flag | **Slightly narrower.** 100,000 walks have the same bounds and `-held`, and those without it start from an opening |

These are as strict, or stricter:

| Test | Why |
|---|---|
| `TestARepeatResendsATransferThatHasJustFallenIntoDoubt` | Its doubt comes by an acknowledgement, as the wallet's does. It also demands that other repeats still share a result. Another test checks the wallet's half |
| `TestACellOnThreeSitesReopensSoonOnAStandbyThatItLostWhileFilling` | The same run, without its mark. A harder case is now expected to fail |
| The other tests that lost their marks | The same runs and demands, or more |
| The model's other `-joint` runs with trims, and its `joint-served` | The former now trim jointly too, and the latter has the same bounds |
| The simulator's beats | They carry each store's drifting clock, and no longer the true time |
| Trace `slow` | A failback ends 50 ms sooner |
| The fuzz test of damaged tables | It has older versions of keys, and demands nine tenths of the rows wherever the damage is |
| The mutants `opens-in-any` and `holder-covered` | The first still never refuses. The second is new, and was run and caught |

The first case of the new `TestACellBelowItsFloorStaysClosedThroughAnotherPowerCut` [passed without its fix](bugs/floor-not-saved.md). It now fails without it too.
Only the two new mutants were run. The rest was judged from the changes and their journals.

## A crowd that ceased to be one

`TestAFullHostRationsNewClientsThoughTheLoopIsIdle` failed once on a crowded machine: 91 clients were let in within 17 s, nearly all of which went on dialling. It dialled one by one while the first were already waiting, so a slow dialler could meet the narrowed door.
With a pause of 3 s put into the dialling it failed likewise: the lobby empties, and the ration ends with the crowd. We tried having its 100 clients connect first, but an independent reader found that no test then covered arrivals spread over turns. So the test is as it was, and [the gateway was mended](bugs/lull-ends-the-ration.md).

The trace `force_unsound` now shows a base of 2 for 1, since [a stuck record saves its floor](bugs/floor-not-saved.md).

## Damage that may have been undone

`TestDamageBeneathTheCacheIsFound` failed once, on four cores that it shared with two other packages' labs: `verify` said `sound` after the damage. It passed about 45 other runs, most of them on crowded cores.

In the failing run the cell had moved once, and all three copies were read from their checkpoints, so none had been refilled. The first guess was a compaction that had rewritten the tables from the cache. None begins before 16 tables, and the state had four.
Runs with a move then showed a second folder of the cell, with hard links to the same tables. The test flipped a bit under each name, so with two names it left no damage. That fits all that the failure printed, but was not caught in the act.

The test now flips each file once, and names the files if it fails. What it demands is unchanged.

## A test that could wait for ever

`TestALongRefillKeepsNoCellAsideAfterItsOwnTask` hung once under the race detector, for 16 minutes. Its stacks showed the first task running, and the test waiting for a later cell to reach the worker that stands aside.
That worker may hand a cell back whose task is still on its way, and the task then follows it, so the product was right. But the test had sent the second cell before the first task had begun, and so could miss its short stay.
With a pause put into that window, the old test hung and the new one passed 20 of 20. It now waits for the first task to begin. What it demands is unchanged.

## Tests that went with a design

The [encoding of what a receiver has read](bugs/strict-writes-stall.md) was taken out, and two tests of it went too. One had shown a dropped field late in a long list, which is again the known bug `TestNoVariantDropsAFieldLateInAListThatReadsItself`.
The case of `TestTheLogKeepsToItsSlackThoughFlushesAreSlow` that needed appends to wait is now [an expected failure](bugs/log-outgrows-limit-under-pressure.md#appends-that-waited).

## A recovery in a loop

`TestAFailoverOutlastsAnOldDiskBesideAMissingStoreAndTwoEmptiedMembers` asked for `recover` every second from the moment that it healed the missing store. That was safe while `recover` was refused with a store missing.
It is now the operator's word that no folder is old, so a request 59 ms after the heal lost the write, as its warning said it might. The test's operator now waits until `status` no longer asks for that word.
A second reader agreed that the test is as strict about what the cluster does by itself. What it no longer shows is that `recover` is safe in a loop, which is no longer true, and the changelog says so.

## The gateway's cluster, and a rollout's wait

Since e0e51074 the gateway's tests get answers to probes at once, so `TestAWriteBehindASlowAnswerIsNotRunForACallerWhoHasGone` no longer posts routes while it sleeps. A second reader removed the gateway's look for the caller, and the test failed, with and without TLS.
`TestNoGatewayIsUpgradedOnAnOldFile` went with the wait that it tested. `TestARevocationReachesAGatewayBeforeTheUpgradeIsFinalized` now demands the outcome itself, for both kinds of signature.

## After the cures for history, payments, tokens and events

Five readers (models) who had not written the changes compared every changed test with 27bf6743. Two that had lost a demand have it back: `TestAFarCellIsWaitedFor…`, and `TestPagesThatWaitForRoom…` with its cell closed. `TestAWriteDoesNotWaitForABatchBehindIt` had been overwritten by a file of the same name, and is back too. These still demand less:

| Test | What is no longer shown |
|---|---|
| The wallet's rig | It runs at version 3, so most of its tests no longer cover a cluster before `finalize` |
| `TestMessagesForAStuckCellLeaveRoomForOthers` | Its model leaves a closed cell's messages out, as a home now does. No test covers a machine that is no `CountedOutbox` |
| The tests of the history's service | That a source which does not answer is tried again, and counts as no damage |
| The edge's tests | The script now asks gateways, so nothing calls the members' `/v1/table.map` |
| The rigs of the simulator, the members and rollouts | They say `backup: none`, and most of their recoveries and retirements give consent. So they would miss a needless demand for it |
| `loseTrimmedWrites` | Its demands are the same, but its failovers no longer overlap |
| `loseKeptObjects` | It tolerates a passing `history_borrowed`, and checks the stores' own word |
