# Slow syncs kept a cell closed for up to a minute

**Found by** the simulator's [faults of single machines](../single-machines.md#what-is-left).

**How it showed.** With every sync at 3 s, a site's loss closed cells for over 30 s. Five steps came in a row, and each waited for the sync under way and then for its own: the plan's commit, its saving, the marker, the promotion's commit and its saving. Only then did a write begin its four syncs.

## Causes and fixes

| Cause | Fix |
|---|---|
| The next pair saved the plan before it wrote the marker | In the usual plan both act at once. The disk writes in order, so one sync covers both. They still report nothing before it |
| The pair did nothing while it saved the opening, so early writes stood still | It stays in the plan until the opening is durable, as if that had yet to arrive |
| A home refused writes while one had waited 2 s, a limit meant for thin links | That limit is now on the time to reach the standby. The wait for disks may be twice the last, up to 13 s. A sudden stall still stops writes after 2 s |
| A store with a slow disk is silent after each write. A router on a detour probed it only by other paths, took the first that answered, and so gave the write up, for ever | While the direct path is shunned, the detour is probed too, and kept until it misses a probe |

These are failures with the limit at 30 s for all.

| After | Seeds of `TestFaultsOfSingleMachines` | Every sync at 3 s |
|---|---|---|
| The first fix | 11 of 300 | fails |
| The third, with a fixed 13 s for disks | 5 of 300 | fails |
| The second, and the third as it is now | 3 of 300 | passes |
| The fourth | none of those, and 5 of 1,000 | passes |

The fixed 13 s broke the trace `stalled-commit`, and rightly: writes to a disk that had stopped were left in doubt, where they had been refused.
The earlier guess, to serve while saving any record that keeps the pair, was not built. The controller already holds such a record back from a slow pair.

## Safety

Only the first fix changes a rule. A crash can now undo the seal of a next home whose marker has left. But it also ends the process that the old record names, so the old pair commits nothing.
The model's `-eager` adds that crash. The search with a write and a crash passes in 1,454,316 states, as do 40,000 walks with leaps, forces, damage and skipped logs.
The simulator's `record-not-durable` now lets such a pair send each other entries and answers that carry no promise. A report or a write before the record is durable still fails it.

**Cost.** A write that arrives while the opening is being saved gets an entry of the plan's epoch, like any early write, which changed six traces. A shunned link leaves a failed detour one probe later. Each answer of a follower costs a search of the sender's window.

**Tests.** `TestACellReopensInTimeThoughEverySyncTakesThreeSeconds`, and the traces `eager-plan`, `slow-opening` and `slow-commits`. The drawn test's limit is back from 90 s to 20 syncs.

## The five seeds that were left

| Seeds | Cause | Fix |
|---|---|---|
| 795, 882 | A router kept its detour only while the direct path was shunned, and one that is cut for good never is. So it changed detours at each silence, and gave up every write | Any detour is kept until it misses a probe |
| 430, 574, 662 | A pair or a plan whose stores had no connection was replaced only by a sound one, and a slow disk counts as unsound. So it ran to its time-out, of 5 to 12 s | It is replaced by any plan that has not failed already, or has fewer than four signs against it |

Those five pass (`TestACellReopensInTimeThoughSlowSyncsMeetOtherFaults`). The two fixes were measured only together. The cost is that every link now leaves a failed detour one probe later.

## Flapping links

Two other seeds of the same 1,000 then missed 30 s. Both now pass (`TestACellReopensInTimeThoughSlowSyncsMeetFlappingLinks`), as do the rest.

- In 549 the home was starved as well as slow. After standing still it answered all its probes at once, and a router left its detour for whichever came first. That gave up the writes under way.
  A detour is now kept if it answers within 75 ms of another path, and the seed takes 26.8 s. A failed detour may be left one probe later. Passing late answers on was not built, as each hop below has forgotten the attempt by then.
- In 669, links that flap every few seconds cost a cell three plans in a row, each of about 6 s. It takes 28.8 s since [probes back off](plans-flood-thin-link.md). That changed its timing, and removed no cause: other such draws can still miss.

## Held to 30 s

The drawn test still allowed 20 of the slowest syncs, which is up to 60 s, though the manual cites it for 30. That allowance is gone. Of seeds 1 to 1,600, two then fail, and the slowest of the others takes 28.9 s.

Both have a lost site, syncs of over 2.5 s at members and stores, and flapping links. In 1018 the first plan comes 5.4 s after the loss, and takes 5.9 s. Its pair's link then flaps, which takes 5 s to believe, and a second plan takes 7.6 s. The first write needs up to 11 s more. In 1246 the cell is on its 17th epoch when the time is up.

**Not fixed.** No one of those steps waits in vain. A plan needs a sync at the members and at each store, and a write needs one at each store in turn, each after the sync under way. To choose better the first time, the controller would have to know of a link's flapping before it flaps.
Syncing a write at both stores at once would save up to 6 s, but the home syncs only what its standby has checked, and that is a safety rule.

Both seeds were made an expected failure, and passed within the hour, once unrelated commits had changed what they draw. That removed no cause, so the issue stays open without a test.
