# One planner, and a planned move that starts warm

## The problem

Placement counted cells. On real machines the same few hosts were full in every run, and a site's loss filled survivors' disks with
spares that could not fit. Four rules (failback, evening out, rebalancing, new spares) each chose stores in their own way, and `status`
had a fifth copy of their conditions. So an evacuation blocked a move while `status` said to wait.

The simulator had missed all this because it asked only that cells serve, never that they arrive. Its stores have no size or speed.

## What to minimise

| Option | Outcome |
|---|---|
| The fullest store over six cases, literally | Reasoned only. Once one hot cell sets the maximum, every other move looks alike |
| An exact solver | Reasoned only. It takes no account of where cells are, so each run would copy most of them |
| **The sum of fourth powers over the six cases, one move at a time** | Built. The longest unasked plan, with 100 stores, takes 24 ms |

One machine in ten at half speed and one cell at five times the mean, from the first placement. Each figure is the worst of ten seeds
(`go test ./internal/controller/failover/place -v -run Slow`). A store that one cell fills by itself is left out.

| Stores | Fullest over median, before | After | After, with a site lost | Cells changed | Copies | Partners of a store |
|---|---|---|---|---|---|---|
| 10 | 2.17 | 1.12 | 1.23 | 19 | 0 | 5.0 to 5.0 |
| 30 | 2.04 | 1.14 | 1.32 | 60 | 20 | 7.2 to 7.2 |
| 40 | 2.86 | 1.16 | 1.30 | 53 | 20 | 8.1 to 8.3 |
| 50 | 3.45 | 1.16 | 1.28 | 60 | 27 | 5.7 to 6.1 |
| 100 | 2.13 | 1.16 | 1.70 | 81 | 40 | 8.6 to 8.5 |

The first placement already had few partners: it gives each store a run of neighbouring cells, so stores of the same rank share most of theirs. It was
kept. A new partner is priced at 2% of a store's load, but only when moves are ranked. If it also decided whether a move is worth making, a new store
would never get its first cell.

## Making moves stop

With 3% of noise in each measurement, a dead band alone did not do it: a store left at 1.15 crosses 1.17 in the end.

| Option | Cells changed, 100 stores | Seeds of 60 with a late move |
|---|---|---|
| A store that leaves the band is brought near the median | 94 | 9, in rounds 60 to 100 |
| Then *all* are brought near it | 194 | 9 of the 10 with 100 stores alone |
| **The first, with the mean of all samples since the last jump** | 81 | 0, in rounds 20 to 30, where the first had 2 |

Capacity is load over CPU time, and fixed costs make an empty store look slow. That seemed sure to run away, and a timed probe of the processor was
considered. But the planner evens out the quotient, which is CPU time itself, so the error only shortens its steps. In the trace `load`, whose stores' costs
differ from those assumed, a store at 2.05 times the median reaches the band in 24 moves. A spare's cost, half a standby's, is a guess.

On ten running stores at 6,000 requests/s, nothing moved in 50 s of even load. An account with 1,550 writes a second, for the next 50 s, then caused
41 switches and 2 copies, the last 9 s after it had cooled. No request failed. That is one run of `scripts/strain -hot 200`.

## What went wrong first

- **Evacuation as a constraint on the wanted placement.** Evacuating three sites and restoring them then made 196 copies instead of 76, and lost the regular
  placement. An evacuation is now treated like a fault, in the leader's interim placement.
- **Filling a new store with the moves that gain most** gave it 63 homes and nothing else. It now takes the role of which it has least: 44, 43 and 42.
- **`stop` asking whether a store is down now** still cancelled a failback that was under way. The state now notes that a fault moved the cell.
- **Two steps that undid each other.** With two sites evacuated, a cell swapped its spare for ever between two stand-ins. `TestCommandsSettle` therefore
  requires that nothing moves once all is settled.
- **A drain that left two sites** said that cells only waited their turn. Seed 153 of that test found it.
- **A link that stayed cut for ever** after all members restarted, in seed 16. A view from before the restart had the later clock, and members kept passing it to
  each other as if it had come straight. Only direct views are passed on now. No other test needs a healed link to be trusted again.

## Full is not slow

The first of many full stores to fall behind does less than the others, which was the sign of a slow one. All its cells then went to neighbours with no room.
Once the median store uses 30% of its cores, a store must now do under 40% of the others' work, not 80%. Short of that it counts as 1.3 times as busy, and in
the trace `full` loses 6 cells instead of 51. Both shares are taken from the earlier runs' figures, and were not tuned on real machines.

## Nothing to gain in a full cluster

At full size on one-core machines that were all 75 to 98% busy, the planner began 12 to 24 moves in 15 s, and cells were without a current spare meanwhile.
It compared stores only with the median, and counted each strained one as 1.3 times as busy, so whichever fell behind gave cells to neighbours just as full.
The traces had missed it because their machines have eight cores and no limit.

The process's own CPU time cannot show a full machine: one that was 85% busy spent 46% in the store, and the rest on packets and syncs. Stores now report their
cores' busy share, which they already measure to pace their rounds. A move for balance may not raise the role of a saturated store, or have a saturated home
send a copy that does not relieve it. Pausing all balance above some median load was the other choice, but that leaves a full store beside idle ones.
In the trace `overloaded`, moves among full stores went from 20 to none. 70% is just under that run's emptiest machine, and was not tuned further.

## It did run away

The argument above, that fixed costs only shorten the steps, was wrong where they are most of the CPU time. The planner evens out CPU time, and if
cells hardly change that, it never gets there. On 290 machines stores ended with 1 to 12 homes, and about 20 cells had no current spare throughout,
because each plan was made while the last one's copies still ran. The traces' stores had fixed costs of 5%. In `fixed_costs` they are 80%, and differ:

| Capacity believed, times the median | Homes of the cheapest store, of 26 | Of the dearest | Switches | Copies | A half-speed store over the median, in `load` |
|---|---|---|---|---|---|
| 0.25 to 4, up to 128 moves at once | 67 | 0 | 100 | 111 | 1.0 |
| 0.5 to 1.15, in small steps | 37 | 8 | 18 | 0 | 1.30, which misses the aim of 1.2 |
| **0.375 to 1.15, in small steps** | 39 | 0 | 26 | 0 | 1.0 |

The upper bound is the one that matters, since that is the store which saturates at a failover. A step is 16 moves and 2 copies, and no load is
measured while a copy is being filled. Fitting a line to each store's CPU time would find the fixed costs, but needs its load to have varied.

## Speeds that wander

At full size the planner moved 26 and 56 cells in five steady minutes, and some cells four times. Its mean of a store's speed began anew at any change of 12%,
and real hosts change by more than that from minute to minute. The model had 3% of noise, so it never saw this. The moves also did lasting harm: by the
controller's events a store's partners grew from 4.3 to 5.3 on average, and from 6 to 10 at most.

The new model has 65 stores, half of whose CPU time is fixed. Each minute a host loses up to 6% of its core, or one time in ten 10 to 30%. We chose those figures to
resemble the real hosts, and the old rule then moves about as many cells as it did there. Means of ten seeds of 30 minutes; `TestWanderingSpeedsMoveFewCells` keeps a variant of it.

| What is believed | Cells moved in the first five minutes; in each later five | Partners at the end, from 4.28 | The same, with three hosts that always lose 25 to 48% |
|---|---|---|---|
| The mean since the last jump (92ab50c) | 54; 43 | 5.04 | 94; 46; 5.10 |
| The mean of five minutes | 8.5; 0 | 4.30 | 35; 2.7; 4.53 |
| What the last six samples all agree on | 1.3; 1.2 | 4.28 | 16; 5.7; 4.46 |
| A CUSUM level that starts at 1 | 1.9; 1.4 | 4.27 | 25; 3.3; 4.48 |
| **The same, believing a further jump straight after a change** | 3.1; 3.0 | 4.33 | 28; 3.5; 4.47 |

The long mean acts on its first, noisy sample, and then needs minutes to see a real change. Agreement needs two minutes however large the change is. CUSUM needs 40 s for half speed, and two minutes for 0.8.
Alone it left the half-speed store of the trace `load` at 1.3 times the median after three minutes, since such a store looks slower with each cell that it gives up. Hence the last row.

The price is that a passing slowness is sat out: in the model the busiest store has 1.34 times the median's CPU time, against 1.28. A strained store is still believed at once. And a
`rebalance` needs two measurements, not one, to know that a machine was mended.

A process's CPU time had also missed the one store that mattered. `d-store-10` was 87% busy, with 26% stolen, and its own 25% was the median. A machine that stays 85% busy now counts as strained.
We first compared every machine over 70% with the median (37b73bb). But most of that time goes on packets which no move removes, so it would strip merely busy stores.

**Making a relief pay for its new partners** changed little (4.48 to 4.40 partners), and left one of 20 stores at 1.3 times the median, as no small cell can pay for a link by itself. It was dropped. Partners
still rank the moves, and now also choose among empty stores when a failover needs a new standby.

## The planned move's extra second

Read from the code: a failback makes a spare the home, and spares kept no accounts in memory. So the new home loaded them all at full speed, on the one core,
just as it opened, and up to four moves could share that core. Links between stores are always kept up, so there was nothing to warm there.

Spares now load their accounts at leisure, a move waits for that, and a store that uses a fifth of its cores joins one new pair at a time. A message that
warms only the next pair would save memory, but a failover needs the spare warm too, and comes unannounced.

**The lab did not reproduce the extra second, so this cause is not proved.** With ten stores, 39,000 accounts a cell and one run each, on a machine at a load
average of 60 to 130:

| Share of a core, and requests/s | Slowest request in the return, before | After | The same with no move | Settled after the heal, before and after |
|---|---|---|---|---|
| 0.3, 10,000 | 0.51 s | 0.40 s | 0.26 to 0.33 s | 30 and 30 s |
| 0.12, 1,500 | 0.62 s | 0.87 s | 0.52 to 0.64 s | 30 and 29 s |

### What a return costs a write now

A plan's report gives each step's longest write, and that of each moved cell's probes. These are ten stores with routers on five shared cores, at 6,000 requests/s, with about 103 moves in each return.
No request failed at a surviving site. The second row stops every store and router for 15 to 45 ms at a time, a quarter of the time.

| Hosts | Longest write, steady | In a return | Three copies again, after 10 to 12 s away |
|---|---|---|---|
| Not paused; three returns | 0.24 s | 0.33, 0.33, 0.36 s | 0.3 to 1.8 s |
| Paused; two returns | 0.36 s | 0.52, 0.46 s | 1.5, 2.1 s |

So a move adds 0.1 to 0.16 s, and we found nothing to remove. The full-size runs agree: from `isolated` to `open` took a median of 0.15 to 0.18 s, and 0.25 s or less for nine in ten. Their slowest, 0.8 s, came
while stores were full with [snapshots](copying.md#snapshots-that-were-not-needed). There, some steady seconds had a p99 over 1 s with no move, so the longest write will be a slow host's.
With the lab's cores full, writes took up to 8 s and many failed, in returns most of all. That is overload, which this did not change.

One write of 0.53 s was a false lead. The load stamps a few with an epoch that never existed, and their refusal waits for both of the pair. The report now leaves them out.

## Not done

The controller still has five memories of failure: a store's probation, a link's, a pair's setbacks, slowness, and a cell's dead ends. Planned moves now read
them in two places, `unfit` and `untrusted`, but they were not merged.
Four are one type, `detect.Trust`, so putting them in one table would remove no rule. A real merge changes behaviour: a restart ends the probation for
slowness but starts that for flapping, and a dead end is a fact about one cell's logs, which as a pair's setback would turn their other cells away.

A spare that fits nowhere was once moved between two full stores each minute. With room measured first, one 400 MB cell and 240 MiB free on both
candidates, its record did not change in 215 s. A quota that `statfs` does not show is still found only by trying.

## Details of operators' commands

- `cellgate hold` lasts up to 7 days. It replaces a hold of the same scope, unless that is someone else's, and longer or stricter.
- Failovers come first, for up to 30 s. Moves stop once they have themselves closed four cells that do not reopen.
