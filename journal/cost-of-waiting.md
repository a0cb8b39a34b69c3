# Winning back the cost of the checks

**Problem.** [The new checks](cost-of-checks.md) left a request 10% dearer than in c6eda86 at 15,000 requests/s and 26% at 150,000, with p99 2 to 4 ms longer. No check could go.

## The roofline

With warm caches a balance takes the wallet 0.3 µs, and a deposit 1 µs. But a request waits tens of milliseconds for another site, and its memory is cold when it returns. On these virtual machines a dependent read
takes 200 ns in 32 MiB and 350 ns in 256 MiB, or 175 ns with huge pages. So the cost is in cache misses, system calls and wake-ups. These floors are estimates from `perf record -g`, for 30,000 requests/s a node:

| µs a request | Gateway | Store |
|---|---|---|
| The client's socket: a poll, a read and a write | 16 | |
| A round's packets, sync and wake-ups, shared by about 30 requests | 4 | 10 |
| About 20 misses in a gateway, and 50 in three copies | 4 | 9 |
| Floor | 24 | 19 |
| Now | 37 | 29 |

Only longer rounds would lower the second row, and p99 forbids them.

## Measuring 1%

Whole runs differ by 5 to 15% with the host. So five variants ran at once, one in each site of a lab, and moved on a site with each of five or ten runs. A variant's figure is its processes' CPU over the mean of
the five. Five equal variants agreed within 1% for stores and 2% for gateways. Two copies of one binary differed by 3% in a gateway at 15,000 requests/s, for a reason that we did not find.
This cannot show latency, which took whole runs.

## What each change gained

At 150,000 requests/s on 32 vCPUs, unless a row says otherwise.

| Change | Gain | Kept |
|---|---|---|
| Huge pages for the heap | Stores 12%, gateways 3% | In stores with three threads or more. The advice maps 1 GiB, which killed a gateway under `ulimit -d` |
| Fewer hand-offs: 3 ms of turns on the store's loop and not 0.7; gateway threads 85% busy and not 60% | Stores 12%, gateways 7%, but write p99 rose by 2 ms in a quiet pair of runs | Less of it: 1 ms, and 75% for two threads |
| Prefetching a batch's connections, entries and slots | Stores 2%, gateways 1% | yes |
| One thread for a calm member | Members 30 to 40% | yes |
| A shorter wait after a gateway's large turn, with the 1 ms above | p99 of 8.0 and 9.0 ms for reads and 15.5 and 17.0 for writes, against 10.0 and 19.0 in one quiet run without | yes |
| Busy workers tick at different times | Write p99 lower by 0.2 and 1.6 ms, in two pairs | yes |
| Checking the log's place with `statx` | A write, sync and check take 210 µs and not 275; 195 with no check (`BenchmarkCheckPlace`) | yes |
| No sync of its own for a spare's entries, or a home's whose standby is far | Not timed alone | With three threads or more |
| Cursors in memory; listing only folders that have changed | 3% and 1.5% of a store's profile at 40,000; not timed alone | yes |
| Two fewer allocations for a read; a cached counter | About 1% of each profile; not timed alone | yes |
| Profile-guided optimisation | None: gateways and stores were 1% dearer | no |
| Locking the store's loop to a thread; reading without peeking; `MALLOC_TOP_PAD_`; `GOGC=400` | 1% or less each | no |
| `MADV_COLLAPSE` on the program's text | None, as the kernel mapped no huge page | no |

- **The `stat` cost a disk write.** Once a file's times have been read, Linux gives its next write a finer one. On ext4 without a journal each sync then wrote the inode too. The old benchmark timed the `stat` alone.
- **Part of the 26% was probably a threshold.** A gateway took a third thread at 1.2 cores. c6eda86 stayed just under that, and a few percent more work went just over.
- **Huge pages are off on small machines.** A fault can wait while the kernel gathers a page, and there it would hold the only thread. They were not tried on one.

The rejected variants were switches on a branch of a few lines each, and are not in the history.

## Against c6eda86

Two sittings of three alternating runs, by [the usual command](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers). All passed the check, with no failure at a surviving site. † marks a run in which the
vCPUs waited for the host for 2 to 5% of the time.

| Requests/s | Commit | Outage, s | p99 above the floor, ms: reads | Writes | CPU per request, µs |
|---|---|---|---|---|---|
| 15,000 | c6eda86 | 0.42, 0.44†, 0.39 | 4.9, 4.8†, 4.8 | 9.0, 8.6†, 8.5 | 223, 212†, 207 |
| | 0f0b867 | 0.39, 0.41, 0.39† | 4.6, 4.8, 4.7† | 8.4, 8.6, 8.4† | 188, 217, 200† |
| 150,000 | c6eda86 | 0.45, 0.42†, 0.41 | 10.1, 9.1†, 7.9 | 21.8, 18.0†, 15.2 | 75, 77†, 63 |
| | 0f0b867 | 0.42, 0.40, 0.46† | 9.2, 8.7, 24.3† | 18.0, 17.0, 41.4† | 69, 69, 67† |
| 150,000, earlier | c6eda86 | 0.46, 0.42, 0.45† | 10.1, 8.2, 8.2† | 20.3, 15.7, 15.7† | 75, 66, 67† |
| | 6bf1638, before the last tuning | 0.40, 0.42, 0.41 | 9.2, 9.1, 8.9 | 18.0, 17.7, 17.0 | 67, 66, 66 |

By the medians, CPU and the outage are no worse, and p99 is within 0.2 ms. But c6eda86's own runs differ by more than that, and at 150,000 requests/s its best run still beats every one of ours in CPU and p99.

## Idle

In a lab of 30 one-thread stores with routers, on a quiet host, a store used 3.57% of a core. Reading only the cores' lines of `/proc/stat` made that 3.31%, and not sleeping out the first round after a lull 3.07%.
**The target of 3% is still missed.** A third of the rest is waking, and most of the remainder is probes, which leases need. Aligning the slow timers gained 2% or less, and was left out.

An idle gateway uses 0.1% of a core. At 80 requests/s it uses about 350 µs a request, in three wake-ups with cold caches. No timer stands out in that profile, so nothing was changed.
