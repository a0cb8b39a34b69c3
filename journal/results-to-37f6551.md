# Results up to 37f6551

These were the published figures of 37f6551, with a few features' first runs after it. [Results](../docs/results.md) has the present ones.

## The full-size run

[`peak.json`](../docs/plans.md#many-machines) sends 150,000 requests/s over HTTPS for 565 s, to 2,000 gateways, 40 million users and 400 million entries. It ran once, on ccaed39 and **300 one-core virtual machines**,
with 30 to 90 ms between sites, and 14 eight-core load hosts. No backup was running. **It passed the check,** on 92 million attempts.

| Role | Machines | Busy in the steady peak: median, most |
|---|---|---|
| Gateways' hosts | 190 | 53, 90% |
| Stores | 65 | 56, 80% |
| Sites' routers, 15 of them concentrators | 40 | 56, 73% |
| Controller | 5 | 32, 35% |

Failures are those of callers at surviving sites.

| Step | [Outage](../docs/testing.md#the-outage), s | Failed | Its return: failed; three copies after; longest write in a move, median and worst |
|---|---|---|---|
| Steady peak, five minutes, with 8 planned moves | | **93** | |
| The leader's site frozen, with a storm | 0.88 | 0 | 0; 8 s; 0.36, **0.92** s |
| A site cut off, and the leader killed | 0.92 | 0 | 0; 7 s; 0.34, **0.72** s |
| A site's power lost | 0.69, the longest gap in a cell's writes | 0 | 0; 9 s; 0.39, **1.01** s |
| A tenth of the routers killed | longest write 0.88 | 0 | |
| Every gateway restarted | | 114,489 | |

The misses:

- **Steady p99** was 117 ms above the floor for reads and 211 ms for writes, against aims of 50 and 100. The medians were 36 and 67. The hops that the floor leaves out take 10 to 19 ms,
  and [shorter windows stop these machines](pauses.md). Some hosts lost up to 43% of their core.
- **93 of 45 million steady requests could not be sent,** within three seconds. No gateway logged a fault, and the cause was not found. The generator dropped 2,001 more.
- **Writes waited over 0.6 s in each return,** at worst 3.5 s. The slowest moves were between stores whose hosts were 70 to 90% busy.
- A route reached the last gateway in a median of 100 to 140 ms until the first return, and mostly 380 ms after it. The aim is 150.

**Twice the rate takes 525 machines:** 350 gateways' hosts, 100 stores and 70 routers. On ce2eecd they served 300,000 requests/s for 100 s, with 80 million entries, through a site's freeze and return. The outage was 0.79 s, nothing failed
at a surviving site, p99 was 91 and 158 ms above the floor, and the check passed. Of 750 transfers timed meanwhile, the median settled in 0.48 s; 7 took over a second, at worst 1.12.

## Each role's capacity

One-core machines of one role stood behind larger ones of the others, with plain HTTP, on 1979f07's code. Each row is one unchecked run of 11 s, in which no request failed.

| Machines | Requests/s for each | p99 above the floor: reads, writes |
|---|---|---|
| 5 stores | 4,000; 8,000 | **46, 92 ms**; 85, 189 ms |
| 10 stores | 4,000; 10,000 | 107, 218 ms; 149, 260 ms |
| 20 stores | 4,000; 10,000 | 90, 201 ms; 309, 438 ms |
| 40 stores | 4,000 | 56, 121 ms |
| A site's router with 20 links | 10,000; 60,000 | 93, 136 ms; 180, 288 ms |

Only the first figure is within 50 and 100 ms. The worse rows had a host that lost a quarter of its core or more. Offered 10,000 each, 40 stores served 9,870, and 0.2% failed.
Gateways' hosts were not measured alone: at 750 requests/s each, a fifth of full size had 73 and 103 ms.

## Storms

Callers send no header of Cellgate's, hang up, and retry at once. Each row is one unchecked surge of 12 s on one-core machines, of 770465e or 2bd082b. The generator could not offer ten times the capacity.

| Full, and the most that it served | Callers hang up after | Attempts/s, at most | Served/s in the surge | Failed once it had been over for 3 s (hosts: 6 s) |
|---|---|---|---|---|
| 5 stores: 115,000/s | 1 s | 377,000; 542,000 | 112,000; 115,000 | 0; 1,748 |
| | 0.5 s | 401,000; 598,000 | 99,000; **60,000** | 30,427; 227,134 |
| A site's router: 96,000/s | 1 s | 410,000; 626,000 | **67,000; 62,000** | 0; 114,565 |
| | 0.5 s | 331,000 | 92,000 | 0 |
| 40 gateways' hosts, with HTTPS: 138,000/s | 1 s; 0.5 s | 157,000; 187,000 | 137,000; 138,000 | 0; 0 |
| | 250 ms | 276,000 | 73,000 | 1,286 |

No cell failed over, and apply lag stayed under 500 ms. The aim for stores and routers is 90%, which four of their seven runs miss: answers come after their callers have left. [The journal](patience.md#one-full-node) has the lab's figures.

## One large machine, against earlier commits and peers

A lab and its generator shared an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Two commits ran in turn, three times each, with their own generators and checkers.
Every run passed the check. A steady phase of 8 s is too short for stores to flush. The vCPUs waited for the host for under 1% of a run, or 1 to 5% (†), or 12 to 23% (‡).

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 8s --cut e --cut-for 3s --failback 2s
```

| Requests/s | Commit | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|---|
| 15,000 | ccaed39 | 0.38, 0.38, 0.38 | 5.8, 6.9, 4.7 | 10.8, 12.1, 8.6 | 210, 213, 204 | 0 |
| | c6eda86, the first release | 0.41, 0.42, 0.39 | 5.7, 5.8, 5.5 | 10.6, 10.4, 10.6 | 239, 220, 219 | 0 |
| 150,000 | ccaed39 | 0.43†, 0.46†, 0.41 | 9.6†, 10.4†, 8.4 | 19†, 20†, 17 | 71†, 70†, 70 | 0 |
| | c6eda86, all † | 0.43, 0.42, 0.42 | 12.1, 9.1, 9.1 | 25, 18, 18 | 75, 72, 71 | 0 |
| 150,000, another sitting | ccaed39 | 0.41, 0.43, 0.48‡ | 9.3, 8.4, 53‡ | 18, 16, 80‡ | 71, 67, 67‡ | 0 |
| | d1c83e2, the first to run end to end | 0.71, 0.67†, 0.68 | 524, 381†, 352 | 551, 392†, 366 | 125, 122†, 120 | 10, 11†, 6 |

**By the medians, the outage is no longer than c6eda86's and CPU is 3 to 4% lower, but p99 is 0.2 to 0.9 ms longer,** which is less than runs differ. d1c83e2 and its generator cannot carry 150,000 requests/s here.

The fixes since ee73f9b cost about 16% more CPU at 150,000 requests/s, most of it in gateways, 5 ms of a write, and 10 to 30 ms of a cut's outage. At 15,000 requests/s the outage is no longer: 0.386 to 0.399 s on 8390bc0, against 0.377 to 0.401, in seven runs each. After a start they cost 23%, and a round trip for many reads, until that build's first sweep of the state had ended.
These runs had `--failback 8s`. With `--warmup 40s` the sweep is over. In the first of those runs of ee73f9b, the vCPUs waited for the host for 9%.

| Warm-up | Commit | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|---|
| 3 s | 44f83e7 | 0.41, 0.42, 0.44 | 101, 100, 101 | 29, 25, 26 | 83, 83, 83 | 0 |
| | ee73f9b | 0.41, 0.40, 0.40 | 16, 8.2, 7.8 | 29, 16, 15 | 72, 67, 63 | 0 |
| 40 s | aad5249 | 0.45†, 0.46, 0.45 | 10.7†, 10.2, 10.3 | 22†, 22, 23 | 75†, 78, 81 | 0 |
| | ee73f9b | 0.47, 0.42, 0.44 | 19, 9.1, 8.4 | 35, 17, 17 | 72, 67, 66 | 0 |
| 40 s, on a busy host | c285678 | 0.43†, **4.9**‡, 0.45† | 15†, **694**‡, 12† | 25†, **737**‡, 22† | 74†, 79‡, 73† | 0, **2,793**, 0 |
| | ee73f9b, all ‡ | 0.52, 0.48, 0.51 | 50, 31, 24 | 80, 48, 39 | 68, 68, 68 | 0 |

In the bad run the cluster served only 121,000 requests/s. ee73f9b carried the load through as much waiting, so the margin on a starved machine is smaller.

**A cut with no CPU to spare fails more requests than in c6eda86.** A lab of d8ab982 ran on two full cores of a very busy machine, with `cellgate load` on others, and a site was cut off. At 4,000 requests/s none failed.
At 8,000, about all that the cores carry, 2 to 17% failed or could not be sent in three runs, against at most 0.2%. No watched cell went 5 s without a write in those, on either commit. [The journal](bugs/full-cores.md) has the runs and the causes.

The peers ran in d1c83e2's sitting, under a harness outside this repository. The work is 70% balance reads and 30% deposits (`--workload peers`), for 5 s on Cellgate and 8 s on a database.
Cellgate's figure covers HTTP gateways, three copies and the controller. A database has two copies on two cores, no delay and 16 clients, the cheapest setting that we found.

| System | Requests/s | CPU per request, µs |
|---|---|---|
| Cellgate | 150,000 | 63, 60, 62‡ |
| Cellgate | 15,000 | 204, 199, 195‡ |
| PostgreSQL 18.6, with a synchronous standby | 14,300 to 15,700 | 120, 115†, 109 |
| etcd 3.4 | 1,100 to 1,320 | 1,561, 1,394†, 1,689 |

So Cellgate is cheaper than PostgreSQL only when busy, since a packet or a sync costs the same however many requests it carries.

## The simulator and drills

These are the latest runs of the [simulator](../docs/simulator.md).

| Test | Commit | Runs | Failures |
|---|---|---|---|
| Eleven families | ad4fd6b | 79,122 | one: [a standing force waited for the operator](bugs/named-force-waits.md) |
| Of those, `RestoredMembers` | ad4fd6b | 18,500 | none |

A test catches each of the 131 mutants: 128 in a run on 6b4f952, and three on 5cc7133. The harmless variant `small-limits` [fails one seed in 330](weakened-tests.md#a-full-run-of-the-mutants), on time.

85 of the 86 drills of `cellgate drill all --parallel 3` passed on de0985a, on 11 cores of a busy machine, and checked 2 million writes. In `add-routers` 136 requests failed, though no answer was wrong.
That drill gives every node its file at once, and [not in the documented order](bugs/routers-added-at-once.md).
`cellgate drill random --faults 200 --routers 2 --seed 431037294` passed on 8df7081, in 4 minutes 40 s on a busy 32-core machine. It checked 196,045 writes, and writes resumed within 1.6 s at worst.

## Features

These ran in labs on a 32-core AMD EPYC virtual machine that other work kept very busy, each on the commit that brought the feature. Counts are firmer than times, and each is
one run unless it says otherwise. Short runs show how a mechanism behaves, not a rate that lasts. Each link has the method.

| Feature | Run | Result |
|---|---|---|
| [Catch-up by difference](difference.md#measured) | A site killed for ten minutes, at 2,000 requests/s | Its store fetched 30 MB in 32 s, whether it held 110 or 1,023 MiB |
| [Restore](backup.md#measured) | 20 clusters, each killed under transfers and restored into the next | All sound. The oldest lost write was 0.8 to 2.0 s old |
| Backup, at size | 40 million accounts with one entry each, on five stores | First cut after 73 s, in 3.9 GB; restored in 100 s |
| Backup's cost | Eight runs of 10 s each way, at 20,000 requests/s | 7.8% more CPU in stores, and 4.0% in all. Not run on one-core machines, nor timed through a failover |
| A frozen archive | Ten minutes at 3,000 requests/s | No request failed, and the backup caught up in 7 s |
| [Frequent restarts](difference.md#the-limits-that-age-brought) | 300 failovers with restarts between, at 1,500 requests/s | The median outage was 0.60 s in the first ten and 0.63 s in the last. An earlier run on three full cores had writes refused for minutes |
| [Pending transfers](wallet-backlog.md#measured) | One cut, with 3 million transfers waiting for stuck cells | Longest gap in a cell's writes 0.56 s, against 1.13 s in c6eda86 |
| [The standby's check](follower-check.md#cost) | Five rounds of 20 s at 8,000 requests/s, side by side | 3.6% more CPU in stores, and 1.6% in all |
| [Applications](applications.md#handlers) | Four alternating pairs of 12 s at 6,000 requests/s | No change in CPU, p99 or outage against a built-in wallet. CPU varied by 10% between runs |
| [Cancel](key-cancel.md#how-it-is-tested) | 25 s at 5,000 requests/s, through a cut and a killed site | 18 cancels beat their write, 73 reported its result, and the check passed |
| [A lost site's callers](gateway-overload.md#the-go-client) | One cut and one freeze, in the drill `lost-callers` | The Go client's longest write took 0.79 s |
| [Aggregated beats](aggregated-beats.md#results) | Idle labs of 40 stores and 100 gateways, and of 120 and 2,000 | A member had 1,489 and 1,493 packets a second, and the median store took under 3% of a core. A lab of 160 stores did not settle |
| [Regions](regions.md#measured) | Three alternating pairs of 10 s at 1,000 requests/s, with callers at the home site | The median read took 3.2 to 3.8 ms and the write 49 to 53, against 45 to 46 and 108 to 110 |
| [Changing sites](changing-sites.md) | The drill `grow-and-shrink`, for three minutes at 300 requests/s | No request failed, and the check passed on 53,804 writes |
| [A lossy network](detection.md) | 30 minutes at 2% loss and 20 ms of jitter, at 2,000 requests/s | No failover or election. 6 of 5.9 million attempts were refused |

These are models, with no running processes:

| Model | Run | Result |
|---|---|---|
| [The planner](planner.md#what-to-minimise) | 10 to 100 stores, a tenth at half speed, one hot cell; worst of ten seeds | The fullest store went from 2.0 to 3.5 times the median's load to 1.16 at most, or 1.70 with a site lost. Measured stores are noisier |
| [Detection](aggregated-beats.md#false-verdicts) | Two simulated hours at 2% loss and 20 ms of jitter | No false verdict with stalls of up to 150 ms; two with stalls of up to 300 ms |
