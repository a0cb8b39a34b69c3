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
