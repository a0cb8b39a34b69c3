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
| The simulator's payouts | Every debit that one force gave up and another took back was excused | Only one that a later transfer between the same cells has overtaken is. |
| `TestBadCallsAreRefused` | be58afb let it ask again after `not_leader` | It does not. [The system was at fault](bug-status-stalls-followers.md). |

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
