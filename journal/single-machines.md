# Faults of single machines in the simulator

Testers stopped cells with faults that the simulator did not draw. `TestFaultsOfSingleMachines` now draws them, on three to five sites, with and without regions and routers: a lost site, syncs of 0.1 to 3 s at any stores and members, a starved or stopped loop, and steady or flapping cuts between machines. It works out from the faults which cells the fourth promise covers, and demands a write to each through every gateway that is ready.

On 7952cbfe, 18 of 100 seeds fail. That run left the members' disks quick, as the old interface cannot make them slow, and allowed 20 syncs' time where that is over 30 s.

## What it found

These are failures in 300 seeds, with the limit at 30 s for all.

| After | Failures |
|---|---|
| The first fixes of the testers' bugs | 61 of the first 271 |
| Callers wait 15 s where disks are slow. With 5 s no write through two slow disks could succeed, which was the rig's mistake. Detours through a neighbour came at the same time. | 35 |
| A stall ends a pair only for a better one, and missing connections count from the first plan | 25 |
| Neglect is told from slow disks, a dormant copy is not neglected, and a flapping path is shunned | 14 |
| A slow pair may commit before its next record, and slow disks do not excuse a missing connection | 5 |

The last step at first held back `serving` for over 30 s after one stall that had ended, which `TestRestoredMembers` and the trace `stall` showed. It now applies only while the disks are still slow.

## What is left

Most of this [was fixed later](bugs/slow-syncs-close-cells.md).

All five have syncs of 2.6 s or more. Nothing goes in circles there: the steps are too many. The plan is committed, each store saves it, the marker is written at both, the promotion is committed and saved, and then the write. Each of those can wait for a sync that is under way as well as for its own.
A home also refuses writes while one has been uncommitted for 2 s, so such a pair admits them only in bursts, and one gateway can miss several. In 400 seeds, four had a cell with no write through any gateway for 30 s, and the longest wait of one gateway was 57 s.

`TestACellReopensInTimeThoughEverySyncTakesThreeSeconds` shows this as a known bug. The drawn test holds the 30 s where no sync takes over 1.5 s, and otherwise demands only that cells reopen, within 90 s. That limit was 20 syncs at first, which one seed in 1,000 missed by about a second.
A cure needs fewer syncs in a row. A store could go on serving while it saves a record that keeps the pair, which is a change for the specification.

Whether the unexplained gaps of 34 to 139 s were of these kinds is not known: their runs were not repeated.
The lab cannot cut single machines off, so only the slow disks have drills.

## A plain loss

`BenchmarkOutage` with 20 cuts gave these outages in simulated time, before and after the fixes. Other commits came between the two runs.

| Site lost | Median | Longest |
|---|---|---|
| A follower's | 468 ms, then 481 | 518 ms, then 516 |
| The leader's | 505 ms, then 501 | 576 ms, then 501 |
