# Drills on real processes

## The problem

The simulator runs the cores but not their drivers, disks or sockets. And the checker alone passes a cluster that is safe because
it does nothing, or that fails over for no reason. So each drill had to say what must happen, as well as what must not.

## Choices

**Who says that a cell may wait.** The checker times an outage from one fault, which means little once faults overlap. Taking the
controller's word that a cell is stuck would excuse the very bug that we look for. So a drill keeps its own list of what it has
broken, and writes to an account in each cell from each surviving site. A cell is excused only if status explains it *and* the
list leaves it no sound member. Whether a copy is complete still comes from the store's report. This was reasoned, not compared.

**Schedules are Go functions**, not lists of steps, because most need an answer from the cluster: who leads, or which site has
the most cells. A step that fails ends its goroutine, as in a Go test, so a schedule has no error handling.

**Disk faults from outside.** `strace` can hold or fail only the syncs of a process that otherwise runs, which is the fault that
heartbeats miss. `fsfreeze` was not tried: it needs root and a loop device, and a killed drill would leave processes that nothing
can end. A file-size limit gives a failed write with no privilege. Only a real small file system makes `statfs` say "full".

**A process for each parallel drill.** Five loads in one process ran out of its 20,000 files. Five labs on ten cores were too many
in any case: writes took 7 to 16 s to resume, against about 1 to 4 s with four.

**No proxy for the rolling restart.** The first version put `httputil.ReverseProxy` before the gateways. On shared cores it fell
behind, grew past 570 MiB and ran out of files. The load now does the steering itself.

## What the drills found in the product

No promise was broken.

- `damaged-blocks` flips a byte in all 154 tables of a store. Reads and the scrubber had found about a third of them after a
  minute, and `cellgate verify` named the rest. But the store kept those copies, and counted them as ready to be homes, until
  the scrubber came round at one table every 4 s. Now damage met by verify sets the copy aside too. The next verify, 5 s later,
  was sound.
- While cells move back after a fault, a few are always `open`. So "every cell is serving" is false for 30 to 45 s although
  nothing is wrong, and `status --check` fails meanwhile. See [what to check](#what-to-check).
- With seeded stores on a disk that many jobs shared, writes took up to 17 s to resume after stores restarted. On `tmpfs` the same
  drill took at most 4.5 s. A store then synced each copy's database before it beat, which [it no longer does](storage-state.md#starting).

## Failures that were the drills' own

| Drill | Failure | Cause, and the change |
|---|---|---|
| `empty-disk`, `damaged-log`, `damaged-blocks`, `hold` | "Writes took 31 to 49 s to resume" | The last demand was timed from a fault that had been dealt with before a long wait. The clock now restarts once writes have been shown, or after a wait for planned moves. |
| `no-quorum` | A site that was cut off answered a read | It was sent at once, within the lease, so the answer was right. Writes are now tried first, and reads after them. |
| `rolling-restart` | One failed request in 91,737 | The load reused an idle connection to a gateway that had restarted between two readiness checks. It now drops those of a gateway that is not ready. |
| `add-and-drain` | The new store was unknown | The drill skipped the manual's step of waiting until status shows it. |
| `site-cut-long` | 344 dials timed out | Six labs shared ten cores, and the record shows the load itself 2.4 s behind its schedule, just as the drill opened 768 connections. Those are now opened beforehand. |

### Were those changes fair?

They were reviewed against the commits and the failed runs' logs, by a model that had written neither the product nor the drills.

| Change | Was the drill wrong? | Was it as strict afterwards? |
|---|---|---|
| The clock restarts | Yes: it timed a wait for planned moves as an outage. | **No.** A comment said that the record shows any outage during planned work, but nothing judged it. Now no cell may go 30 s without a write in any drill that lets none wait. `evacuate-interrupted` also demands writes after its repair again. |
| `no-quorum` reads later | Yes: a read within the lease is right. | **No.** The writes before them are held for 1.5 s, so a lease that ran nearly four times too long would have passed. Reads now start after the longest lease, 0.4 s. |
| `rolling-restart` drops idle connections | Yes: the connection was to a process that had gone. | Yes, for callers who follow `/readyz`, which is all that is promised. Others can meet one closed connection. |
| `add-and-drain` waits | Yes: the step was in the manual already. | Yes, and the wait is bounded. |
| `site-cut-long` dials earlier | Probably: it was not shown that the gateways were blameless. | It no longer tests a burst of dials. Separately, a gateway answered 2,000 new connections in 0.2 s, and in 0.4 s on two cores. |
| `damaged-blocks` allows unreadable copies for a time | Partly: the failure also found a fault in the product, above. | Yes: it ends by demanding `sound`, which is more than before. It had dropped the final verify, which is back. |
| Rate 1,000 to 600, and probes 2 s to 3 s | No. The commit gives no reason. | **No.** Both are back. Probes stay at 3 s below the default rate, as in `go test`. |

Five later changes to tests were reviewed in the same way.

| Change | Was it as strict afterwards? |
|---|---|
| `rolling-restart` waits for `SafeToRestart` | **No.** It restarts sooner, which is harder, but it took the controller's word that a member had booted, and waited 4 minutes for that instead of 30 s. A wrong word would fail no request. Each member is now asked too, within the old bound. |
| The log's tests call `Submit` | **No**, in one. With no `Submit` behind the 1,000 queued records, one sync was certain whether or not the log merged requests. Each now has its own. |
| The trace `lost-home` has an early write | **No.** Its write and its `open` were in one step, so an answer before the record would have passed. They are now two steps. |
| The load's test of allocations uses a socket | Yes. It skips TLS, which the old one did not cover either. |
| `TestCloseWritesWhatWaits` waits for its link | Yes. Only the set-up changed. |

## A starved cluster shed its writes

One run of `random` with the race detector on, beside other labs, **failed** the 30 s bound with `overloaded` answers, after 47
faults. The same seed on four shared cores failed again once the shedding had been rewritten.

One cause was a bug. A store that waits for a core waits however little it is sent. The valve took that wait for a queue, lowered
the pace, saw less work done, and lowered its estimate of capacity to match. In the shedder's model, with a fixed wait of 125 ms:

| Offered to a store that can serve 2,000/s | Served before | Served now |
|---|---|---|
| 200/s | 49/s | all |
| 1,000/s | 46/s | 647/s |

Three fixes were tried, each with that seed under the race detector. Other work on the cores varied, so these are not a fair race.

| Fix | Result |
|---|---|
| Fewer than 64 requests in an interval are never a queue | Not enough: it failed twice. One late burst still set gaps of up to 0.11 s. |
| That, and no pace below 64 an interval | `TestPaceEndsAfterALongSlowdown` failed: a store that really is that slow built a backlog. |
| That, and no pace below 64 less what is queued | Kept. The first 14 demands were met, within 17 s. |

Without the race detector, 25 faults at `--rate 600` passed on two shared cores, before the fix and after; on one shared core, both failed.

The last race run **still failed** later, when another job took two of its four cores. The members could not answer `status` in time
either, and the cluster served 100 to 250 of about 650 requests a second. So the bound needs enough CPU for the offered load, and the
guarantees now say so. A floor relative to a store's earlier capacity was considered and not tried: a busy store with a standing
wait for its core can still be paced down to about 640 requests a second.

## Livelock, or no CPU?

Both, as it turned out. These runs were on one or two cores of a shared AMD EPYC virtual machine, with data on `tmpfs` except in
`TestCommands`. Each is a single run, and the code changed in other ways between some of them.

**A refill made its own store look dead.** `TestCommands` sometimes waited 30 s for a failback. Four copies of it at once on two cores
failed twice in that way. The emptied store was unpacking 32 snapshots at once, and its worker installed all that were ready in one
turn. So it was declared stalled or dead three times, and each verdict doubled its probation, to as much as 48 s. With that store
alone on a fiftieth of a core:

| Design | Longest stall seen | False verdicts | Refill | First failback |
|---|---|---|---|---|
| Before | 3.8 s | 3 | 20 s | 6 s |
| One install a turn | 1.6 s | 3 | 36 s | 36 s |
| One snapshot unpacked at a time | 1.3 s | 0 | 40 s | 6 s |
| Both, which is kept | 1.0 s | 0 | 52 s | 8 s |

The refill is slower when starved, as replication and beats now get their turn. In four more copies of the test, none timed out: the
failback began within 4 to 13 s in three, and the fourth failed earlier, when a lone deposit was shed.

**Each failover caused the next.** With all 15 nodes on one core, `random --rate 600 --seed 7` isolated 159 to 375 cells as
`store_stalled` in the 30 s after its first large round of faults. Stack dumps showed no stuck worker, but turns of up to 8 s that
were opening the cells of the last failover. Moving those cells gave the next store as long a turn, and the silence was then taken
for a cut link. Plans given up (2) and elections played almost no part.

- Having the controller excuse a store whose reports advance needs no change in stores, but one worker's progress would hide
  another that hangs.
- Longer waits after a false verdict would also slow the failover from a disk that stalls again and again.
- Chosen: each worker reports how long it has got nowhere, and a long turn that moves counts only as busy. The same run then had no
  false verdict in that round, and the cells were open within 12 s of the last fault.

**The rest is CPU.** That run still **fails**, with the controller quiet: the drill offers about 1,250 requests a second to a core
that serves about 1,500, and then adds 1,280 writes that retry at once. Gateways' retries of held writes are not paced, which adds to
it. At `--rate 200`, with the drill on the same core, the seven demands that a run reached in four minutes were met in 5 to 19.5 s,
with no stall or cut declared. The build before met all eleven in 1 to 10 s, despite 157 such isolations, and then failed for a
gap of 51 s during slow backups of two stopped stores. The two drew different faults, and those times include the drill's own waits for stores
to stop and start, so they show no gain in time. Under the race detector two cores serve about 300 requests a second, of the 630
offered at that rate, and the bound fails with no unplanned move at all.

One trap: Linux shares a core equally between sessions, and each node of a lab has its own. On one core the drill got 6% of it, and
reported that no member answered while they were moving cells at full pace.

With event loops in gateways and stores, one core **still fails**. The lab's processes fill the core before the load starts, and a
drill beside them gets 3 to 5% of it. On `ffc5a33` one run timed out in its set-up, and the next missed the bound. So we gave the drill a core of
its own, to see whether it was the only one starving. It was not: cells that were `serving` answered 429, and one took no write for
52 s. `a4a2fd0` took 30.4 s in that arrangement, and two cores passed on both commits.

## One core, again

The miss is **not fixed**, but its causes are now measured. A single cut is not the trouble: writes resumed within 3.3 s in four runs of
four. The round that fails loses three sites' stores and two members within a few seconds.

1. **An idle lab takes 97% of the core.** Beats, gossip and pulses are about 3,300 messages a second, by their intervals, and each wakes a
   proxy and then a node. Half of the time is the kernel's, and the profile is flat. Requests run only as far as batches grow to make room.
2. **Every store gets the same share, 7%, whatever it holds.** Each process always has something to do, so the scheduler divides evenly.
3. **The faults leave one store home to 153 cells.** It admitted 4 to 14% of its demand for 50 s, while the other four admitted nearly all.
   Failback took it down by about 1.5 homes a second.

Handshakes and restarted plans are not the cause: in the runs that were traced, the cells were open again 10 to 20 s after the repair.

**Fewer wake-ups.** If all proxies deliver at the same instants, a node wakes once for what every site sent it. These are passes of
`random --rate 600 --seed 7`, with the drill on the lab's core. The machine grew busier between the two sets, which slows each of its cores,
so they do not compare the two kinds of overload control.

| Proxies deliver | Idle lab, calm and busy machine | With the pace; load average about 30 | With levels; load average 80 to 140 |
|---|---|---|---|
| Every 1 ms | 97%, 89 to 95% | 0 of 3 | 0 of 9 |
| Every 5 ms, together | 76%, 82% | 1 of 2 | 0 of 2 |
| **Every 10 ms, together** | 44%, 92 to 97% | 1 of 1, and one stopped after a resume of 23.6 s | 1 of 12 |

The last is kept, for one core only. It adds up to 10 ms to each crossing, and yet lowered latency: side by side at 600 requests/s,
the median write took 189 ms against 318, and at 1,500 half as many requests failed. At `--rate 200` it passed where 1 ms failed. Those are single pairs.

| Also tried | Result |
|---|---|
| One thread for each store, `SCHED_BATCH`, or both | An idle lab took 82 to 86% against 92%, which is within the noise. |
| Moves that take a home from a strained store go first | 0 of 2 passed. |
| The same, and outside the failback's pace | 0 of 4 passed. |

The last two were a few lines each and are not kept. Slower heartbeats would free the core, but a lab would then no longer time the failover that is shipped.

## An outside check

A second client and checker were written from the public contract alone, sharing no code with `load` or `check`, and are not kept.
They sent stamped writes, one key through three gateways at once, time-outs down to 15 ms and ids such as `/` and `..`, through 21
kinds of schedule. Those included restoring folders that were copied while their nodes ran. A ledger that was cut short on purpose
failed the checker. In 175 faults and 1.15 million requests on `a4a2fd0` they found no wrong answer, and these other things:

- `lab up` took 44 to 57 s just after a fault, waiting for a moment with no cell on its way back. It then held those moves for
  5 s, which was [the wrong fix](#what-to-check).
- All five members were killed 4 s after a heal, and one cell that was moving back stayed closed until they returned. `no-controller`
  starts from a calm cluster, so it never met this. It is **not fixed**, only written in the guarantees: [a sealed pair cannot reopen
  without a new record](placement.md#a-planned-move-needs-the-controller-twice). The check now holds the failback before it kills the members. Such a cell has since come to [serve jointly](bugs/waits-without-a-controller.md).
- After some 90 faults, one site was home to 226 cells, as failback shuns sites that flap. Cut off, it still reached most homes, its
  own, so `/readyz` passed. Readiness now needs another site too. Homes are now [evened out](placement.md#homes-that-pile-up).
- Once reads came earlier in `no-quorum`, so did its question to `/readyz`, which still passed 2.1 s after a cut. Traffic just before a
  gateway's pulse spared it a call for a whole pulse more. It now looks again after 0.3 s.

A script of about 250 checks of the API's errors, import and the lab's commands passed on `442d253`. On `06d69a6`, among eleven labs, five
failed in the step that pauses a home and then its standby: one answer was late, and two writes succeeded. The likely cause is a
failover between the two pauses, but the lab was gone before that could be confirmed. On `38e1b08` and a calmer machine, all 259
passed, which fits that guess and does not prove it.

It was tried again after d64480b, with a set gap between the two pauses. None of 15 writes succeeded at gaps of up to 0.6 s. All 6 did at 1 and 2 s, each nine epochs later and
at a third site. So a late second pause does give this result, by two failovers, and no write was acknowledged by the paused pair.

### Again, after early writes

A next home now runs writes before its promotion commits, so a refusal is easier to get wrong. The same client was read and extended by
a model that had written none of the product. Around each failover it sends 1,000 requests a second, each once, with time-outs from 1 ms
to 1.5 s and stamps up to eight epochs ahead. New schedules put a second fault 0.15 to 0.5 s after the first, or in a failback. Others
freeze all members or kill every store in mid-failover, storm stores that share one core, and hang up in mid-request.

A ledger does not show a refused write that was recorded as a decline. So refused withdrawals and transfers are tried again at the end with another amount,
and must find their keys unused. Up to 30,000 old keys are replayed too, which tests the filters in memory.

To prove the checker, six of the simulator's mutants were built into real nodes:

| Mutant | What the checker said |
|---|---|
| `doubt-before-refusal` | 716 refused writes applied, and 489 refused keys used |
| `unknown-on-seal` | **Nothing** in a first run of two schedules without those short time-outs; with them, 11 refused writes applied |
| `standby-ack` | 59 acknowledged writes lost |
| `read-lease` | 1 stale read, and 5 answers from an old epoch |
| `key-once` | 7,941 entries doubled |
| `credit-once` | 2 transfers settled wrongly, and money not conserved |

[The results](results-faults.md#drills) are for `a4a2fd0`. Before that, `ffc5a33` passed `ci` and 1,111 random faults, with a slowest resume of 5.4 s,
and the script's 258 checks. This client found no wrong answer in it either, in 293 faults and 2.1 million requests. Its slowest resume was 10.7 s, for a cut under 10%
loss at twice the delay. No drill had had three stores in a site, where routes take another path, so `random-three-stores` was added.

On the crowded machine up to 0.9% of answers came over a second after their time-out. Some were from frozen gateways, and the client was short of CPU too. Alone on
the cores and with no gateway frozen, the latest was 0.09 s over.

After the throttle was replaced, another pair was written in the same way, and caught all 15 faults that were planted in a record.
[The results](results-faults.md#drills) are theirs. They found no wrong answer, and these other things:

- Slowing handshakes at a busy store had no end. With 200 gateways a site and a lasting storm, a healed site's last gateway wrote after
  27.3 s on `c9301c6`, against 13.9 s without the rule. Ending the rule after a wait of 10 s made it 16.8 s. Each is one run.
- `lab up` could return a second before a failback began, after all five stores had restarted. It now waits longer for rest.
- A lasting overload by patient callers is served more slowly than under the pace. Five stores with 0.15 of a core each gave 8,000 callers
  7,800 and 8,400 answers a second on `c9301c6`, and about 13,000 twice on `cc7e7fc`. With 0.25 and 10,000 callers it was 19,000 against
  23,600. The rate sinks after the first seconds, perhaps because the quota's stops are as long as the queue that is allowed. [The cause was another](scale-storm.md#under-a-cpu-quota).

## What to check

"Every record says `serving`" was the test for health in `status --check`, `lab up` and the manual's rolling restart, and it was wrong
in both directions. It failed throughout a failback, which no caller notices. And it passed with a store down or a member still
booting, when the next restart is not safe. `lab up` made its own calm with a 5 s hold, which then refused an operator's `cell move`,
and the tests' helper waited that out with no bound.

The controller now says which cells are in a planned move that is keeping to time, from the cause and age of their last isolation.
Any member can tell that from the events, and a move that meets a fault is isolated again under that cause. `--check` lets those
pass, and `--safe-to-restart` asks the stricter question. The hold and the loop are gone. Making failback faster would have shortened
the false alarm and not removed it, and would show in the 99th percentile.

For a while `lab up` then returned in the middle of any failback of over 20 cells, once each cell had answered a read. A write to every cell
succeeded at the first try, but in 36 of 40 such calls a `status` soon afterwards showed a cell that was not `serving`, which is not what
`up` promises. The other ways were reasoned about:

| `up` returns | Why not |
|---|---|
| At the first moment when all records say `serving` | The next move begins within a second, so a script's own `status` would still see one. |
| When every cell is where it belongs | A hold, or a probation that has doubled a few times, would keep it waiting for minutes. |
| **When all serve, and either all are where they belong or nothing has happened for 7 s** | Chosen. That outlasts a second probation, and a calm lab waits for nothing. |

The price is the failback itself, 26 s for each site. A longer probation can still end just after `up` has returned.

## A drill can fail

`TestADrillFailsIfWritesAreLost` takes every store and member back to a backup, which is beyond the promises, and expects
`write_kept` to break. No fault was planted in the product to test the demands that writes resume and that nothing moves.

## A drill that failed for its folder's name

On `457c7b4`, 51 of 52 `ci` drills passed. `revoke-keys` failed before its first fault, because `--in` was a relative path, which it wrote into a gateway's configuration.
`fa2ca07` makes the folder absolute and changes no check. All 52 then passed, in one run with a relative path.

## A verify that met a failback

On `1e91eed` the `ci` drills passed, 52 of 52. The outside client found no breach in 61 faults and 451,532 requests, but **failed its last step**: `cellgate verify` said `partial`, where it demands `sound`.
Two of 768 copies were skipped, as they had not applied far enough. The rest agreed, and the money was exact. The logs show both cells moving in that second, in a failback, which is the likely cause. It was not rerun.

## Details

- A random drill has rounds of up to seven faults, at most 0.7 s apart, so that most land in mid-failover. A round spoils at most one store's disk and one member's.
- If `full-disk` is killed, its `tmpfs` stays mounted. Only the simulator stops between two moves that share a Raft entry.
