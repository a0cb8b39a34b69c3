# Copying without tipping a store over

## The problem

[The large runs](large-runs.md) failed their check in two ways: full stores shed while a snapshot was copied, and probes were shed in the first second of a site's
return. The machine time was spent, so both were looked for on one machine. Ten stores each get a part of a core that they already use up at 12,000 requests/s,
which is 1 million users with 40 million entries. A site is cut, and five seconds later another store is killed. Then 39 cells of 15 MiB need a snapshot.

```sh
cellgate lab seed --users 1000000 --entries 40000000 --stores 2 --gateways 1 --dir lab
strain -dir lab -quota 0.18 -rate 12000 -duration 50s -probed 0 -steps '3s cut c; 8s kill store-d1'
strain -dir lab -quota 0.14 -rate 12000 -duration 52s -probed 0 -steps '2s cut c; 36s heal'      # with 4 million entries
```

The machine was shared, and its speed drifted by a factor of two within the hour. Only runs that alternated are compared.

| Three runs each | Before (`cd374f9`) | After (`457c7b4`) |
|---|---|---|
| Snapshots: failed attempts at surviving sites | 55,094, 3,358, 2,928 | 0, 0, 0 |
| Worst second's p99, from 2 s after the kill | 4.7, 4.1, 4.2 s | 0.42, 0.41, 0.40 s |
| From the kill until the last cell had two whole copies | 28 to 29 s | 47 and 50 s; over 48 s in one |
| The heal (after: `de77c0e`): worst second's p99, from about 220 ms | 703, 694, 466 ms | 364, 394, 258 ms |
| From the heal until nearly every spare was current | 1 s | 3 to 4 s |

The price is time with fewer copies. With room to spare it is small: at 0.9 of a core the last cell was whole after 14 s, against 11.

## Snapshots

Copying had a pace, but only the fetching end obeyed it, only the disk moved it, and it began at its ceiling of 48 MiB/s.

| Step | Result |
|---|---|
| Both ends yield to a queue, from 4 MiB/s down to 1, and grow by 0.25 MiB/s in 100 ms | p99 was flat, but an idle store took twice as long. One stall at the start sent it to the floor |
| That stall was eight whole cells being checked at once. Check each table as it is sent, and grow faster (`ea4e7db`, `23327f3`) | At 0.16 core the p99 was normal after 2 or 3 s, against 6 to 12 s, in three runs each. We thought it done |
| The same on a slower hour, with a floor of 4 for slow syncs (`21ef02c`) | **14,996, 19,149 and 0 failed.** With no snapshots at all, none in three runs |
| Pay for taking a snapshot as for 1 MiB | No gain to be seen, and small cells lost their single round trip. Dropped |
| Take one at a time, rest after each, and begin at the floor (`eb3bb9e`) | None failed in six runs |

**The wrong guess was that bytes are the cost.** Taking a snapshot flushes the cell and opens two databases. Eight goroutines doing so on one thread each get
10 ms before the worker gets its next turn, just as the gateways release what they held.

### What counts as busy

A store's use of the CPU says nothing: it batches, and so uses all that it is given at any load.

| Sign | Result |
|---|---|
| The throttle's queue, or any sync over 20 ms (`23327f3`) | p99 250 to 460 ms. But two slow syncs a second held an idle store at 2 MiB/s, and many disks have those |
| The same, but syncs slow it only to 4 MiB/s (`21ef02c`) | p99 mostly 350 to 900 ms. Under a quota, late syncs had been the early sign of a short CPU |
| **The queue, or a wait of 30 ms in the inbox. Syncs are only sampled** (`f4126b0`) | p99 200 to 420 ms in the final runs, and no effect of a rare slow sync |

### What a slow pace broke

- A fetch takes a slow source for a lossy link, and asks again. Unfiltered, none of eight cells arrived in the time that all should take. Merging the waiting queries still
  wasted a quarter, on those that crossed their answers. The source now skips a chunk that it sent too lately for the asker to have seen.
- Three spares took three quarters of the floor from a cell that had one whole copy: 90 s for 23 MB, against 22. They now wait.
- A fetch that waited for two minutes lost its snapshot at the source.
- The rest after a snapshot was three times its duration, so a freeze of a minute would have stopped all copying for three.

A fetch's source does not know which fetch is urgent, so other stores' spares still share its pace. We also meant to prefer a slow spare to a store with no copy. That was not
built: nothing showed that the choice had come up, and a copy now costs less.

## Snapshots that were not needed

At full size a new standby was filled for 68 s in one run, and for 180 s in the other. We blamed the pace. But no fault there should have needed a snapshot, as each took one site for 20 or 30 s.
The controller's events show that each long fill began in one of two ways. A store was judged slow while a site was away, or a site was lost while a cell's spare was still thought slow.
Either way the plan priced the slow store's current copy at 1,000 and an empty store at 50. A trace even recorded that as right, because a puppet's snapshot takes one second and costs nothing.

Two of the stores that took those snapshots were the busiest in the return that failed 18,066 requests. Three changes follow, each enough for some cases:

| Change | Shown by |
|---|---|
| A slow store that keeps up with the log is a better standby than an empty one. A slow home swaps with its standby (97faafa) | The trace `slow`: 38 and 39 copies become none, until writes wait |
| An open cell takes its spare as standby once that is whole again (5a44d50) | The trace `starved`. At full size cells waited two minutes beside a current spare |
| A new standby's snapshot keeps 4 MiB/s at both ends (02467e2) | `TestUrgentCopyKeepsItsShareOfABusyStore` |

The first is a trade. In a lab of ten stores at 3,000 requests/s, one store ran for 4% of the time, and ten seconds later a site was cut. One run each:

| | Snapshots | Outage | A second's longest write during the cut, median | Failed at surviving sites |
|---|---|---|---|---|
| Before (4e8ad24) | 48 | 0.75 s | 0.21 s | 0 |
| After | 0 | 0.98 s | 0.39 s | 0 |

Those cells had 0.7 MB, so their snapshots were free. At full size each has over 100 MB. We took slower writes on a few cells over minutes with one whole copy. Never copying for slowness would be simpler,
but a standby that cannot apply its log closes its cell to writes, so after ten seconds such a one is still replaced.

The reserve is a rate and not a deadline, since a deadline would let a large cell take the whole store. It need not outrun the writes: a snapshot has a fixed size, and the tail arrives beside it.
To measure it, ten stores at 5,000 requests/s each ran for 30% of the time, a site was killed, and five seconds later another store. Then 39 cells of 3.9 MB needed a snapshot. In two alternating pairs of runs
the longest fill took 20 and 25 s with the reserve set to the minimum, and 11 and 14 s with it. No request failed at a surviving site, and p99 did not rise.

## Many tiny copies

On a crowded machine stores fetched one or two snapshots of 10 KB a second, and [cells that lost their home meanwhile waited](late-paths.md#left-open). We suspected the new pace and the new admission law.
It was neither: `92ab50c`, from before both, is as slow. The round trips already overlapped. **The syncs did not.** A tiny cell has never been flushed, so its first snapshot makes 33 at the source: to create a database,
to flush, and 10 of them for the checkpoint. The source took one snapshot at a time, and when busy rested three times as long again. At 5 ms a sync that is two thirds of a second a cell. The target made 7 more, also a cell at a time.
The tests had missed it because their syncs take no time, and the simulator replaces the whole package.

A source now takes snapshots together while their states add up to 1 MiB, 16 at most, and sends each before its rest. A large state still goes alone, and the rests are as long. A target syncs outside its turn to unpack,
so it still computes on one at a time. `TestTinyCopiesWaitForTheDiskTogether` counts both.

Fifty cells of 10 KB, between two engines in one process, on two cores and a shared disk, 90 ms apart. One run each, in seconds:

| | `92ab50c` | Just before | After |
|---|---|---|---|
| Calm | 2.4 | 2.4 | 0.8 |
| The source is busy | 8.7 | 9.4 | 2.1 |
| 5 ms added to each sync | 12.3 | 12.2 | 2.7 |
| Both | 45.8 | 45.7 | 3.6 |

In a lab of five stores on two cores, at 300 requests/s, a site was killed, and 3 s later another store. That needs 76 snapshots, and more if starved stores lose cells. Seconds from the second kill to the fiftieth:

| | `92ab50c` | Just before | After |
|---|---|---|---|
| Calm, in turn | 2.1, 2.1, 4.7 | 2.1, 2.4, 7.7 | 1.8, 3.4 |
| Eight busy loops on the same cores, old and new at the same time | 31 | 25, 27 | 6.5, 7.6, 6.6 |

| Option | |
|---|---|
| 8 or 32 at once | With a busy source and slow syncs, 6.4 and 3.2 s, against 4.4 for 16 in that series. More threads on a starved core once [made a store look dead](drills.md#livelock-or-no-cpu) |
| No rest after a tiny snapshot | No gain in the starved lab: 4.4 and 4.7 s, against 4.3 and 3.1. The rest stays, for the callers |
| No syncs for a checkpoint that is only sent | Not built. It would save 10 of 42 |

One store's log also showed no snapshot for 4.9 s after one of its sources died. The likely cause is that fetches from the dead store held all 32 turns, each batch for 2 s. One source now has at most 32 of 64
(`TestDeadSourceDoesNotTakeEveryTurn`). The figures above are from before that.

Fifty still take longer than a few: each costs 20 to 40 ms of CPU over both ends, and the worker installs one at a time, with two syncs.

## The heal

Two things happen in its first second.

**Each home sends its spare the log that it missed,** and did so at 640 KB/s a cell whatever the load. At 40 KB/s the worst p99 fell from 407 and 462 ms to 204 and 226. A
fixed rate that low would take minutes after an import, so the cell now has a share of the store's pace (`2f62a76`).

**The cut-off gateways' last requests arrive,** seconds late and all at once. One run had 100 refusals at the heal, and a trace showed each *surviving* store measuring a
delay of 3.8 s for one interval. It took that for its own queue, and refused callers who had 5 s to wait. With 1,000 gateways and 15 stores the heal's p99 was about
3.7 s in five runs of six, and 0.26 to 0.57 s with the first cure below. With 500 it was 3.7 s in one run of three, and at most 0.58 s with the last. The shed probes of the large runs came in that same second. That they had this cause is likely, and not shown.

| Cure | Result |
|---|---|
| Leave out a request that was sent long before others already read (`3f7075f`) | Lost. After one interval in which only near gateways were heard, it never saw a standing queue of 1 s again |
| Cap the delay's growth at the time that has passed | Only reasoned. The growth itself would still throttle |
| **Do not believe a leap that no queue could have made** (`dfaae5f`, `457c7b4`) | It remembers the recent peak, so a gap hides nothing. A true leap is believed once that much time has passed |

`457c7b4` let that peak be as long as an interval, with no bound. The clock counts from the machine's start, so a store that was sent requests in its first
interval believed every delay for as long as the machine had been up. Two tests began at one hour, and so passed without trying the rule. A last read of the tests found it, and the peak is now at most 4 s.
