# The first release on one machine

These runs are of the commits that they name, and their commands are as they were then. [Results](../docs/results.md) has the current ones.

The figures are for commit de77c0e, unless they name another, with every node on its default settings. They come from a [lab](../docs/lab.md) on a virtual machine with
32 AMD EPYC vCPUs, 125 GiB, Linux, ext4 and Go 1.26. The nodes, the proxies between sites and the load generator share it. Links
between nodes use TLS, and clients use plain HTTP. Every run under load passed [the checker](../docs/testing.md).

`baseline` stands for d1c83e2, the first commit that ran end to end. Its runs alternated with these, three of each, and
[both used the newer generator and checker](../docs/testing.md#bench). The machine ran nothing else, but its host had other tenants, who at
times took its cores. Those runs are kept, and marked †: the vCPUs waited for the host for over 5% of the run.

## Summary

| Figure | Target | Measured | `baseline` | |
|---|---|---|---|---|
| Write outage at 150,000/s, controller's leader elsewhere, worst of 12 cuts | 0.9 s, aim 0.7 | 0.645 s | 11.2 s, overloaded | met |
| The same with the leader in the cut site, worst of 3 | 1.2 s, aim 0.7 | 0.657 s | 5.5 s | met |
| The same from the nearest site, median over cells | aim 0.37 s | 0.371 to 0.613 s | 0.60 to 1.21 s | **missed** |
| Failed requests at surviving sites, in those 15 cuts | 0 | 0 | 520,332 | met |
| Longest pause in a planned move, at 100,000/s | 0.4 s, none failed | 0.185 s, none failed | 0.300 s, 3 failed | met |
| p99 above the network's floor at 150,000/s | 10 ms | reads 7.9 to 31 ms, writes 15 to 53 | 111 to 1,383 ms | **missed** |
| Server CPU per request at 150,000/s | half of PostgreSQL and HAProxy: 76 µs | 54 to 63 µs | 107 to 111 µs | met |
| Highest rate with 40 million users, p99 within 50 ms of the floor (457c7b4) | 300,000/s | 200,000/s, in one run of three | 60,000/s, in two | **missed** |
| Writes to one account | 100,000/s | 93,700 to 97,500/s | 92,100 to 96,200/s | **missed** |

The journal has the profiles and the designs tried, for [the outage](outage.md), [latency and rate](latency-and-rate.md),
[the hot account](gateway-front-end.md) and [CPU](cost-per-request.md). The commands below use these flags:

```sh
LAB="--stores 1 --gateways 1"                     # for each site
SMALL="--users 1000000 --entries 2000000"
```

## A site is cut off

![Requests a second and latency while site e is cut off](images/cut.svg)

At 150,000 requests/s, site e is cut off for 6 s. The dip is the fifth of the traffic that goes to its gateway until `/readyz` fails.
The peaks of several seconds are that site's own callers, whom it held until they timed out or the cut healed. The outage in this
run (457c7b4 †), which the table leaves out, was 0.414 s, and 0.350 s from the nearest site.

```sh
cellgate bench $LAB $SMALL --rate 150000 --warmup 3s --duration 3s --cut e --failback 10s --series cut.csv
scripts/plot-series cut.csv 8 14 > cut.svg
cellgate bench $LAB $SMALL --rate 150000 --warmup 4s --duration 6s --cut each --cut-for 3s --failback 6s
```

Seconds until the slowest cell takes writes from every surviving site, [probe interval included](../docs/testing.md#the-outage). The
nearest-site median is in brackets, and * marks the leader's site. The short `--failback` starts each later cut while cells are still
returning from the last.

| | a | b | c | d | e | Failed at survivors | Not sent to survivors |
|---|---|---|---|---|---|---|---|
| Cellgate | 0.416 (0.37) | 0.454 (0.40) | 0.543* (0.47) | 0.515 (0.44) | 0.517 (0.44) | 0 | 0 |
| Cellgate † | 0.484 (0.41) | 0.520 (0.46) | 0.565 (0.48) | 0.645 (0.52) | 0.657* (0.61) | 0 | 0 |
| Cellgate | 0.485 (0.39) | 0.497 (0.44) | 0.565 (0.49) | 0.575 (0.44) | 0.526* (0.48) | 0 | 0 |
| `baseline` † | 1.37 (0.66) | 1.06* (0.76) | 7.21 (0.65) | 5.53* (1.16) | 11.21 (1.21) | 283,196 | 1,308,450 |
| `baseline` † | 1.88 (0.93) | 1.96* (0.98) | 1.48 (1.04) | 4.92* (1.15) | 9.77 (1.13) | 138,531 | 2,236,228 |
| `baseline` | 0.94 (0.60) | 0.90* (0.64) | 1.46 (0.78) | 3.22* (0.87) | 5.96 (0.84) | 98,605 | 299,737 |

`baseline` cannot carry this rate through a cut on this machine, so its times are mostly overload. A cut-off site's own gateway holds its callers,
and the generator had no connection for 197,000 to 217,000 requests to it in each of Cellgate's runs.

On the same round trips, one nearly idle group of etcd 3.4, tuned as tightly as its docs advise, took a median of 1.29 s to accept
a write at the nearest site after its leader was cut off. Ten trials ranged from 1.10 to 1.87 s.

The planned move is `cellgate site evacuate e`, which moves 103 cells in 12 s, under seven `cellgate load` processes that share
100,000 requests/s. The pause is the longest gap in any cell's writes that `cellgate check` found: 0.181, 0.155 and 0.185 s, against
0.282, 0.300† and 0.239 s for `baseline`, which failed one request in each run.

## Latency and rate

Reference traffic. Each cell has the p99 above the floor in ms, for reads and then writes. The first row is the steady phase of the
runs above. The rows with 40 million users have 60 million entries, 18 GB that fit in the page cache, on the default lab of two stores
and two gateways a site. They are for 457c7b4, with the rates in order on a fresh copy of the seeded lab. Their `baseline` runs were made earlier, beside 9b79cac.

```sh
BIG="--dir big --users 40000000 --entries 60000000"
cellgate lab seed $BIG && cellgate lab up --dir big
cellgate bench $BIG --rate 260000 --cut none --warmup 3s --duration 6s    # the first with --warmup 10s
```

| Requests/s | Users | Run 1 | Run 2 | Run 3 | Server CPU per request |
|---|---|---|---|---|---|
| 150,000 | 1 million | 7.9, 15 | 31, 53 † | 8.4, 16 | 61 to 69 µs |
| 200,000 | 40 million | 309, 404 † | 34, 59 | 27, 48 | 80 to 83 µs |
| 260,000 | 40 million | 331, 377 | 65, 83 | 41, 55 | 64 to 66 µs |
| 300,000 | 40 million | 806, 839 | 489, 504 | 166, 189 | 57 to 63 µs |
| `baseline`, 150,000 | 1 million | 1,370, 1,383 † | 1,329, 1,370 † | 111, 123 | 120 to 127 µs |
| `baseline`, 60,000 | 40 million | 31, 59 | 18, 37 | 21, 41 † | 302 to 312 µs |
| `baseline`, 100,000 | 40 million | 87, 163 | 68, 132 | 52, 115 † | 183 to 189 µs |

No request failed. At 300,000/s the machine is full, and [runs differ tenfold](latency-and-rate.md#is-the-top-rate-worse-with-levels). Run 1 served only
267,000/s, and 230,125 requests were not sent.

### Longer runs

These last long enough for the stores to flush and compact. Each is one run of 9b79cac at 150,000/s with 40 million users and `$LAB`, started
cold with a warm-up of 10 s. The disk had no room for 400 million entries.

| Entries | `--duration` | Read above floor, p50 / p99 | Write | Failed; not sent | CPU per request | Largest store |
|---|---|---|---|---|---|---|
| 60 million, 18 GB | 110 s | 6.4 / 40 ms | 15 / 118 ms | 0; 0 | 82 µs | 2,584 MiB |
| 220 million, 58 GB † | 140 s | 211 / 1,440 ms | 288 / 1,673 ms | 123,500; 2,721,080 | 75 µs | 2,784 MiB |

The second served only 134,000/s. The host took 30% of the machine during it, and it was not repeated, so the latency at that
much history is unknown.

## CPU per request

70% balance reads and 30% deposits, Zipf 0.99. Cellgate's figure covers gateways, three copies and the controller. The databases have two
copies, no delay between them, 16 clients and two cores in all, which is their cheapest setting that we found. PostgreSQL and HAProxy
ran in turn with 9b79cac, which took 58 to 63 µs, and etcd after them, under a harness that is not in this repository.

```sh
cellgate bench $LAB $SMALL --workload peers --rate 150000 --cut none --warmup 4s --duration 6s
```

| System | Requests/s | µs per request, each run | Gateways + stores + controller, last run |
|---|---|---|---|
| Cellgate | 150,000 | 54, 63, 60 | 34 + 23 + 3 |
| Cellgate (9b79cac) | 50,000 | 98 | 38 + 52 + 8 |
| `baseline` | 150,000 | 110, 107†, 111 | 63 + 44 + 5 |
| PostgreSQL 18.6 with a synchronous standby | 12,200 to 13,000 | 141†, 130, 132 | |
| HAProxy 2.6 alone, 64 connections | 41,000 to 47,000 | 23†, 21, 24 | |
| etcd 3.4 | 1,400 | 1,293 | |

PostgreSQL behind HAProxy therefore costs 151 µs at best. Cellgate is this cheap only when it is busy, since a packet or a sync costs
the same however many requests it carries. For that reason it misses the target at 50,000/s, and also when the load is
[spread over twice the nodes](latency-and-rate.md#the-highest-rate).

## One hot account

4,096 callers at the account's home site, with the standby 30 ms away. The rate is the callers divided by the latency, whose median is
the round trip plus 11 to 13 ms. Three runs gave 97,501, 94,012 and 93,740 writes a second. `baseline` is as fast, with 94,040, 92,056 and 96,191.

```sh
cellgate lab up $LAB --dir hot && cellgate cell move 124 --home a --standby b --dir hot    # the cell of user-0
cellgate bench --dir hot --workload hot --users 100 --cut none --warmup 3s --duration 8s
```

## Other calls

This section is for 9b79cac. One caller at that account's home site, after each of three such runs had left it a million entries. Reads were timed 50 times a run,
transfers 20 and `status` 5. The 2 ms of a read is the gateway's beat.

| Call | Median, ms | Slowest, ms |
|---|---|---|
| Balance | 2.1 | 3.1 |
| A page of 20 entries: the newest, or among the oldest tenth | 2.0 | 3.5 |
| A page of 1,000, likewise | 2.1 to 2.4 | 5.2 |
| A transfer's answer | 34 to 35 | 36 |
| From its debit to its credit, by the entries' times | 81 to 93 | 137 |
| Until its status reads `completed` | 266 to 271 | 356 |
| `cellgate status` | 34 to 37 | 48 |

The next commands ran twice, on 14 cores of a like machine that was busy with other work, on a new lab with `$LAB`.

| Seconds, by accounts | 1,000 | 1 million | 40 million |
|---|---|---|---|
| `cellgate import --dry-run` | 0.02, 0.02 | 0.6, 0.5 | 27, 31 |
| `cellgate import` | 0.5, 0.5 | 2.5, 2.7 | 110, 107 |
| `cellgate verify` | 8.7, 8.4 | 12, 12 | 177, 174 |
| `cellgate status` | 0.04, 0.03 | 0.03, 0.03 | 0.04, 0.07 |
| `cellgate lab up`, after every node was killed | 1.8, 1.8 | 1.9, 2.0 | 4.5, 4.2 |

A new lab is up in 2.1 s, and one seeded with 220 million entries in 2.9 s. Killed after the runs at up to 300,000/s, the lab with
40 million users was serving again in 6.8 and 11† s.

## Idle nodes

From `/proc` over 5 s, after `cellgate lab up $LAB`. Two runs each of 9b79cac and `baseline`.

| Node | CPU per second | `baseline` | RSS |
|---|---|---|---|
| Gateway | 2.1 ms | 1.8 and 1.9 ms | 25 MiB |
| Store with 154 copies | 77 and 80 ms | 199 and 231 ms | 32 MiB |
| Controller member | 67 and 71 ms | 118 and 129 ms | 29 MiB |

## After the first release, before the tuning

These ran by [the current method](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers), after [the new checks](cost-of-checks.md) and before [their cost was won back](cost-of-waiting.md).
Every run passed the check. Here † marks a run in which the vCPUs waited for the host for 2 to 9% of the time; in the others it was under 1%.

| Requests/s | Commit | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|---|
| 15,000 | 618828f | 0.39, 0.42, 0.39 | 4.9, 5.0, 4.9 | 8.9, 9.2, 9.0 | 228, 243, 230 | 0 |
| | c6eda86, the first release | 0.41, 0.42, 0.38 | 5.0, 4.7, 4.8 | 9.1, 8.3, 8.5 | 232, 196, 208 | 0 |
| 150,000 | 618828f | 0.43, 0.40, 0.42 | 10.7, 9.1, 9.8 | 21, 18, 20 | 83, 79, 85 | 0 |
| | c6eda86 | 0.46, 0.41, 0.41 | 9.2, 8.2, 8.1 | 18, 16, 16 | 68, 66, 64 | 0 |
| 150,000, another sitting | 78ea7e9 | 0.40, 0.40, 0.43† | 8.8, 8.7, 14† | 17, 17, 27† | 73, 78, 77† | 0 |
| | d1c83e2, the first to run end to end | 0.59, 0.69, 0.91† | 240, 303, 673† | 245, 306, 708† | 123, 120, 128† | 4, 9, 6† |

The outage equalled c6eda86's. By the medians, CPU was 10% higher at 15,000 requests/s and 26% at 150,000, where p99 was 2 to 4 ms longer. At 15,000, d1c83e2 took 646† to 681 µs a request.
[With no CPU to spare](cost-of-checks.md#with-no-cpu-to-spare), the outage was 8.7 to 17.6 s, against 0.8 to 6.0 s. The peers ran in the sitting of 78ea7e9:

| System | Requests/s | CPU per request, µs |
|---|---|---|
| Cellgate | 150,000 | 64, 69, 67† |
| Cellgate | 15,000 | 208, 237, 207† |
| PostgreSQL 18.6, with a synchronous standby | 14,700 to 15,500 | 111, 110, 117 |
| etcd 3.4 | 1,230 to 1,330 | 1,408, 1,485, 1,521 |

## Notes on the runs of ccaed39

[Results](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers) has the figures. No run was discarded or repeated, and the older commit ran first in each pair.

- Against c6eda86 at 150,000 requests/s, the vCPUs waited for the host for 1.5, 2.3 and 0.2% of ccaed39's runs, and 2.6, 4.5 and 1.4% of c6eda86's. That may account for the 3% of CPU. At 15,000 they waited for about 0.1% or less.
- The outage of 0.46 s is the only one with the controller's leader in the cut site.
- In the last sitting the wait was measured over a whole turn: d1c83e2 with the two databases, or ccaed39 with its two runs of `--workload peers`. In the turn with 12%, that workload's p99 at 150,000 requests/s was 75 ms
  above the floor for reads and 97 for writes, against 7 to 8 and 13 to 14 in the other two.
- d1c83e2's generator dropped 56,000 to 136,000 requests at surviving sites. The other commits' dropped none there.

## The cost of the fixes, on a1debfb

Four runs each at 150,000 requests/s, after a warm-up of 40 s, by the method in [results](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers), which has the later runs.

| Commit | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs |
|---|---|---|---|---|
| a1debfb | 0.51, 0.47, 0.44, 0.45 | 10.1, 10.4, 9.7, 9.9 | 22, 22, 22, 22 | 79, 74, 77, 73 |
| ee73f9b | 0.44, 0.44, 0.42, 0.42 | 16, 9.4, 9.1, 8.4 | 29, 19, 18, 17 | 72, 69, 68, 65 |

## Figures of 36c8bd20

A lab and its generator shared 32 AMD EPYC vCPUs, without TLS for callers. Two commits ran in turn, three times each, and every run passed the check. Stores do not flush in 8 s.
Other tenants slowed the first round badly, and two later runs less. 37f6551's opening sweep raises its reads' p99 and its CPU.

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 8s --cut e --cut-for 3s --failback 2s
```

| Run | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|
| As shown | 0.54, 0.41, 0.41 | **125**, 14, **19** | **163**, 29, **39** | **71, 47, 59** | **90,494**, 0, 0 |
| With `--http2` | 0.46, 0.41, 0.41 | **27**, 13, 14 | **71**, 28, **30.3** | **49, 34, 39** | 0 |
| 37f6551, as shown | 0.92, 0.43, 0.48 | 873, 105, 122 | 946, 38, 101 | 120, 78, 90 | 10,918, 0, 0 |
| `--gateways 2 --rate 280000` | **5.8**, 0.44, 0.49 | 1,905, 30, 36 | 2,043, 62, 78 | 66, 55, 58 | **220,151**, 0, 0 |
| 37f6551, the same | 19, 2.3, 2.2 | 3,577, 530, 1,035 | 3,798, 597, 1,110 | 143, 62, 81 | 103,035, 9,848, 23,730 |
| `--http2 --rate 600000` | 0.61, **3.8**, 0.44 | 48, 160, 39 | 83, 285, 77 | 29, 31, 31 | 0, **449,574**, 0 |

The aims are no failure and 0.7 s, or 0.5 at 280,000. At 150,000 they are 15 ms for reads, 30 for writes, and half of 37f6551's CPU, or a third over HTTP/2. The generator fell behind wherever requests failed.
At low rates, [stores cost more than 37f6551's](fixed-costs.md).

## Figures of 810e24b3

A lab and its generator shared 32 AMD EPYC vCPUs, without TLS for callers. 810e24b3 and 37f6551 ran in turn, three times each, and every run passed the check. Stores do not flush in 8 s.
Other tenants took under 2% of any run. 37f6551's opening sweep raises its reads' p99 and its CPU.

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 8s --cut e --cut-for 3s --failback 2s
```

| Run | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|
| As shown | 0.41, 0.40, 0.43 | **15.5, 15.1**, 14.8 | **33, 32, 33** | **53, 51, 51** | 0 |
| With `--http2` | 0.42, 0.40, 0.44 | 13, 13, 13 | 27, 29, 27 | **34, 35, 33** | 0 |
| 37f6551, as shown | 0.52, 0.41, 0.42 | 124, 105, 106 | 90, 38, 41 | 89, 85, 86 | 0 |
| `--gateways 2 --rate 280000` | 0.44, 0.49, 0.45 | 27, 23, 27 | 60, 50, 55 | 52, 52, 53 | 0 |
| 37f6551, the same | 2.2, 1.1, 3.4 | 995, 362, 737 | 1,077, 408, 798 | 76, 64, 64 | 18,494, 9,338, 11,371 |
| `--http2 --rate 600000` | 0.49, 0.49, 0.46 | 26, 29, 26 | 49, 53, 48 | 28, 29, 28 | 0 |

The aims are no failure and 0.7 s, or 0.5 at 280,000. At 150,000 they are 15 ms for reads, 30 for writes, and half of 37f6551's CPU, or a third over HTTP/2. The generator fell behind wherever requests failed, and **delayed 1.2% of the first run at 600,000**.
At low rates, [stores cost more than 37f6551's](fixed-costs.md).

### Storms on 810e24b3

Five stores and three busy loops share one core. Callers send transfers, try three times, and hang up after 1 s. A surge is three times each run's capacity for 10 s; its figure is the share of capacity served in the worst 5 s.
The commits alternated, on four eight-core rigs at once, under an outside harness that checks no answers. Other tenants took 14% of 810e24b3's last run, and under 2% of the others. † marks full callers or gateways.

| Case | 810e24b3 | 37f6551 | Aim |
|---|---|---|---|
| Capacity, transfers/s | 6,575 to 8,450 | 3,664 to 6,048 | |
| A surge | **83, 82, 78%** | 13, 18, 37% | 85% |
| Failures end within, s | 1.1, 0.8, 1.6 | over 6.8 | 3 |
| Callers of 0.5 s | **66**, 86, **41%**† | 4, 15, 6% | 70% |
| Through routers | 89, 87, 85% | 8, 12, 54% | 85% |
| Reference mix, seven loops | 130, 157, 104%† | 67†, 50†, 71%† | 85% |
| Partition at 75%: load served, worst 5 s | 97, 97, 96% | 97, 89, 23% | 90% |
| Failures at 80% load | 0 | 0, 185, 49,537 | none |
| In a burst | 0 | 0, 0, 43,317 | none |
| In a partition at 60% | 0, **8**, 0 | 0, 99, 117,049 | none |

After 810e24b3's † surges, **failures lasted 5.2 and over 7 s**. [A full router and a full gateways' host](full-routers-and-hosts.md#where-it-stands) **sometimes miss 85%**.

## Figures of 6e4cd2cc

A lab and its generator shared 32 AMD EPYC vCPUs, without TLS for callers. Every run passed the check. Stores do not flush in 8 s.
Other tenants took [up to 3%](#the-runs-of-6e4cd2cc). 37f6551's opening sweep raises its reads' p99 and its CPU.

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 8s --cut e --cut-for 3s --failback 2s
```

| Run | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|
| As shown | 0.41, 0.41, 0.41 | **15.1**, 14, 14 | **32**, 29, 29 | **52, 48, 48** | 0 |
| With `--http2` | 0.40, 0.41, 0.39 | 14, 13, 13 | **31**, 27, 26 | **40, 34, 33** | 0 |
| 37f6551, in turn with the first | 0.48, 0.45, 0.47 | 110, 106, 105 | 61, 40, 37 | 93, 89, 86 | 0 |
| d1c83e2 | 0.64, 0.85, 0.69 | 248, 318, 312 | 255, 348, 338 | 124, 127, 125 | 7, 7, 10 |
| As shown, in turn with that | 0.41, 0.43, 0.45 | **16, 19, 17** | **35, 40, 36** | **55, 59, 55** | 0 |
| `--gateways 2 --rate 280000` | 0.44, 0.46, 0.43 | 56, 26, 23 | 123, 56, 50 | 56, 52, 52 | 0 |
| `--http2 --rate 600000` | **2.8**, 0.43, 0.43 | 33, 26, 29 | 60, 50, 61 | 28, 28, 29 | **15,357**, 0, 0 |

Aims: no failure and 0.7 s, or 0.5 at 280,000. At 150,000: 15 ms for reads, 30 for writes, and half of 37f6551's CPU, or a third over HTTP/2. The generator fell behind wherever requests failed, and **delayed 3.5% of the first run at 280,000**.
b12e7723's outage is [about 0.04 s longer](cost-of-fixes-since-7952cbfe.md) than these, with about 3% more CPU. At low rates, [stores cost more than 37f6551's](fixed-costs.md).

| [Without a fault](#fifth-peers-tls-and-cores) | Runs | Aim |
|---|---|---|
| µs with TLS: HTTP/1.1; HTTP/2 | 64, 52, 101; 35, 32, 57 | |
| µs at 15,000/s, `peers` | **122**, 118, 183 | PostgreSQL's 104, 130, 211 |
| Four cores over one: gateway | **2.8, 3.16**, 3.8 | 3.2 |
| Over HTTP/2; router | **1.9 to 2.7; 2.1 to 2.4** | 3.2 |
| Store; on eight | 4.3 to 4.8; 7.5 to 8.2 | 3.2; 5.5 |

## The runs of 6e4cd2cc

[The section above](#figures-of-6e4cd2cc) has the command and the main figures. Each sitting had a fresh machine of 32 AMD EPYC vCPUs, and no run was discarded. "Stolen" is the share of all its cores' time that other tenants took during a run, set-up and check included.
Every run of `bench` passed its check. Each commit used its own generator and checker.

### First sitting: f459698f, in turn with 37f6551 and d1c83e2

| Requests/s | Commit | Stolen, % | Served in the steady phase, thousands/s | Outage, s | p99 above the floor, ms: reads | Writes | CPU, µs | Failed at surviving sites |
|---|---|---|---|---|---|---|---|---|
| 150,000 | f459698f | 23, 3.8, 0.1 | 141, 150, 150 | 0.88, 0.42, 0.40 | 798, 18, 16 | 909, 38, 32 | 75, 67, 61 | 834; 0; 0 |
| | over HTTP/2 | 7.0, 0.1, 0 | 150 | 0.42, 0.40, 0.40 | 23, 14, 13 | 68, 28, 26 | 50, 44, 40 | 0 |
| | 37f6551 | 0.9, 0.2, 1.5 | 150 | 0.43, 0.47, 0.51 | 112, 107, 109 | 70, 46, 47 | 91, 79, 86 | 0 |
| | d1c83e2 | 30, 9.1, 7.6 | 81, 118, 109 | 1.6, 0.92, 0.98 | 10,324; 1,056; 1,905 | 10,428; 1,110; 1,924 | 148, 136, 158 | 958; 7; 10 |
| 280,000 | f459698f | 18, 0.5, 2.6 | 212, 279, 273 | 8.0, 0.46, 2.3 | 1,239; 39; 381 | 1,440; 77; 514 | 66, 55, 62 | 45,781; 0; 835 |
| | 37f6551 | 31, 0, 1.5 | 100, 280, 213 | 13, 0.68, 1.0 | 2,650; 213; 946 | 2,899; 224; 1,025 | 113, 58, 82 | 72,981; 40; 24,951 |
| | d1c83e2 | 27, 13, 1.8 | 93, 160, 161 | 8.0, 6.2, 8.2 or more | 17,022; 15,097; 6,325 | 17,022; 15,097; 6,453 | 147, 92, 120 | 81,920; 99,354; 107,383 |
| 600,000, HTTP/2 | f459698f | 4.6, 1.7, 2.5 | 593, 597, 594 | 4.8, 0.50, 2.5 | 150, 71, 116 | 250, 136, 207 | 28, 30, 32 | 308,216; 0; 4,264 |

### Second: the code or the host?

f459698f cost a fifth more than 810e24b3 had, while 37f6551 cost the same as before. So these ran in turn, by `cellgate bench --users 200000 --entries 400000 --stores 1 --gateways 1 --warmup 2s --duration 4s --cut none --http2`. The stolen percentage is in brackets.

| | Stores' µs at 150,000/s | Failed at 600,000/s |
|---|---|---|
| 810e24b3 | 40.2 (14), 23.0 (0.3), 25.6 (5.3) | 1,312,898 (20); 55,458 (11); 13,333 (11) |
| f459698f | 31.0 (2.4), 32.4 (6.4), 30.4 (1.6) | 358,864 (13); 11,395 (13); 0 (4.6) |
| The same without 16540edd | 32.2 (8.2), 29.2 (8.9), 22.6 (2.6) | |

By the quieter runs, 16540edd's earlier second loop cost about 7 µs. [Taking it back](threads-and-cost.md#taken-back) made 6e4cd2cc. Neither commit carries 600,000/s on a crowded host.

### Third: storms

The program was f459698f without 16540edd, which is 6e4cd2cc's code. The last two rows are `BenchmarkStorms`. Its full router is called over HTTP/2, which 37f6551 lacks.

| Case | Stolen, % | From 37f6551 | Failures fell to 2% after, s | Failed later than 3 s |
|---|---|---|---|---|
| A surge | 25, 18, 16 | 12, 12, 18 | 0.9, 5.9, 0.6 | 0; 465; 0 |
| Callers of 0.5 s | 24, 7.8, 13 | 16, 39, 26 | 6.5, 1.7, over 6.8 | 1,046; 14; 2,966 |
| Through routers | 27, 0.7, 16 | 17, 15, 10 | 0.8, 0.8, 1.0 | 0 |
| Reference mix | 25, 18, 16 | 12, 13, 18 | 1.1, 5.4, 1.2 | 0; 80,052; 0 |
| Partition at 75% | 24, 8.8, 12 | 15, 39, 29 | 1.0, 0.9, over 11.9 | 69; 92; 20,122 |
| Partition at 60%, after 80% load and the burst | 25, 18, 12 | 13, 23, 22 | 0.9, 6.3, 0.7 | 0; 1,405; 0 |
| Full router | 23, 0.7, 16 | | 0.2, 0.1, 0.1 | 0 |
| Full host | 29, 0.7, 21 | 18, 26, 15 | 2.0, 1.9, 2.0 | 0; 0; 10 |

The full host's capacity was 8,293 to 11,360 a second, against 37f6551's 4,437 to 5,039. The full router's was 8,807 to 9,653.
A load is set by a capacity taken seconds before. In the surge of 47% the stores' core had since slowed by 22%, and in the partition that failed 20,122 by 25%. The surges have had no quiet sitting on this code.

### Fourth: the rows of `bench`, and storms beside 42abda16

To tell those failures from a regression, both commits ran at the same moment, on four rigs of eight cores. Other tenants took 1.6% of the first round, and none of the others.

| Failed attempts | 6e4cd2cc | 42abda16 |
|---|---|---|
| 80% load, two rigs a round | 123 and 0; 0; 0 | 0 |
| Partition at 60% | 229, 0, 0 | 119, 0, 11 |
| Partition at 75% | 139, 54, 13 | 459, 76, 125 |
| Of those, later than 3 s | 0 | 97, 0, 0 |

At 75% the worst 5 s served 94, 98 and 97% of the load, against 94, 97 and 97%. That shows no regression. `bench` ran between these rounds, on 6e4cd2cc alone. Its four first runs lost 1.1, 0.1, 2.9 and 1.8%, and the others at most 0.5%. The run at 600,000/s that failed had a normal steady phase, and its cause was not traced.

### Fifth: peers, TLS and cores

These ran in turn on 6e4cd2cc, with no older commit. All checks passed; the router's benchmark checks only statuses and cells.

| | Each run | Stolen, % |
|---|---|---|
| PostgreSQL 18.6, µs a request | 104, 130, 211 | 0, 0, 0.4 |
| Its requests/s | 16,623; 13,311; 7,920 | |
| Cellgate, `peers` at 15,000/s, µs | 122, 118, 183 | 0, 0, 4.1 |
| 150,000/s with TLS, HTTP/1.1, µs | 64, 52, 101 | 0.3, 0, 22 |
| The same over HTTP/2 | 35, 32, 57 | 0, 0, 9.8 |

The third run over HTTP/1.1 served only 118,000/s, and **failed 156 requests**. PostgreSQL's cost doubled with next to nothing stolen, so that share does not show all that a host takes. Cellgate is about level with it, and not clearly cheaper.

| Thousands of requests/s | One core | Four | Eight | Stolen, % |
|---|---|---|---|---|
| Gateway, HTTP/1.1 | 57.6, 56.3, 38.5 | 159, 178, 145 | | 0, 8.6, 0.4 |
| Gateway, HTTP/2 | 181, 110, 186 | 487, 212, 445 | | the same |
| Router | 1,039; 641; 1,095 | 2,309; 1,333; 2,616 | | 0, 3.9, 0 |
| Store | 107, 76, 115 | 466, 345, 549 | 879, 620, 859 | 0.7, 6.3, 0 |

The router kept only 2.4 to 3.1 of its four cores busy. The gateway kept 3.9, but for the run of 212, in which **47,755 attempts failed**.

- **PostgreSQL** had a synchronous standby, two cores for both, no delay and 16 clients, for 6 s, under an outside harness. Cellgate ran `bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --cut none --workload peers --rate 15000 --warmup 4s --duration 6s`.
- **TLS** used the second sitting's command, with `--https`.
- **The gateway** was restarted on its own cores, in a lab with 100,000 users and `--delay-scale 0.1`. Two `cellgate load` processes for each core offered too much, each on 1,000 connections or 5,000 streams. Its successes were counted for 3 s.
- **The router** ran `BenchmarkCapacity` for 3 s, and **the store** `internal/tools/capacity` for 4 s.

### Sixth: in turn with 37f6551

The fourth sitting had no old commit beside it, so the row of 150,000/s ran again, on a quiet host. [The main table](#figures-of-6e4cd2cc) has these runs. In the fourth it had cost 56, 48 and 50 µs, with p99s of 16, 14 and 14 ms for reads, and 34, 28 and 30 for writes.

The same then ran in turn with d1c83e2, which on a quiet host does carry the rate. Our own runs there cost 55 to 59 µs and missed both bounds on p99, so sittings differ by a seventh with no stolen time.

## The runs of version 2

[Results](../docs/results.md#one-large-machine) has the command. There were two sittings, each on a fresh machine of 32 AMD EPYC vCPUs. The older build ran first in each pair, every run drew a fresh seed and passed its check, and none was discarded or repeated.
The first sitting had 4a00d768 and the second 0651988d, which differ only in tests, the simulator and documents. Each build used its own generator and checker.

`bench` prints no mean. In the first sitting, both checkers had two more lines, which printed the mean of the steady phase's histogram, whose buckets are 1% wide.

### At 150,000 a second, with a site cut off

| Build | Stolen, % | Outage; nearest-site median, s | Reads, ms: median, mean, p99 | Writes | p99 above the floor: reads, writes | CPU, µs: all, gateways, stores |
|---|---|---|---|---|---|---|
| b12e7723 | 0.1 | 0.437; 0.380 | 53.6, 54.8, 103.8 | 121.8, 122.7, 204.8 | 19.2, 37.4 | 58.7, 29.0, 28.4 |
| | 1.3 | 0.443; 0.389 | 52.6, 54.2, 102.7 | 120.6, 121.5, 202.8 | 15.7, 33.9 | 53.7, 27.6, 24.9 |
| | 0.1 | 0.426; 0.366 | 53.1, 54.3, 102.7 | 120.6, 121.7, 202.8 | 16.2, 34.9 | 54.7, 28.1, 25.3 |
| 4a00d768 | 0 | 0.444; 0.372 | 41.0, 37.5, 99.7 | 123.0, 123.4, 204.8 | 19.9, 37.8 | 59.2, 28.8, 29.2 |
| | 0 | 0.457; 0.384 | 41.0, 37.4, 99.7 | 123.0, 123.2, 204.8 | 19.7, 37.4 | 58.9, 28.6, 29.0 |
| | 0 | 0.446; 0.384 | 40.5, 37.4, 98.7 | 123.0, 123.3, 204.8 | 19.7, 37.8 | 57.9, 27.9, 28.7 |
| b12e7723, HTTP/2 | 0.1 | 0.434; 0.374 | 52.1, 53.4, 101.7 | 119.4, 120.0, 200.8 | 13.8, 30.0 | 39.1, 11.8, 26.0 |
| | 0 | 0.448; 0.376 | 51.0, 52.9, 101.7 | 118.2, 118.4, 200.8 | 13.1, 26.9 | 34.3, 10.4, 22.7 |
| | 0 | 0.418; 0.365 | 51.5, 52.9, 101.7 | 118.2, 118.6, 200.8 | 13.1, 27.5 | 35.2, 10.7, 23.4 |
| 4a00d768, HTTP/2 | 0 | 0.439; 0.387 | 39.7, 36.5, 98.7 | 120.6, 121.3, 202.8 | 16.5, 33.2 | 42.9, 12.9, 28.8 |
| | 0 | 0.442; 0.390 | 39.3, 36.1, 97.7 | 119.4, 120.0, 200.8 | 15.4, 30.6 | 39.3, 12.0, 26.2 |
| | 0 | 0.461; 0.389 | 39.3, 36.0, 97.7 | 119.4, 119.9, 200.8 | 14.8, 29.7 | 38.7, 11.7, 25.9 |
| d1c83e2 | 0.6 | 0.817; 0.573 | 96, -, 318 | 164, -, 392 | 266, 279 | 122.2, 63.2, 54.1 |
| | 5.0 | 0.897; 0.633 | 184, -, 673 | 266, -, 767 | 641, 687 | 125.8, 67.9, 52.5 |
| | 9.4 | 0.973; 0.607 | 408, -, 1,514 | 504, -, 1,673 | 1,469, 1,560 | 149.4, 80.0, 61.8 |
| 0651988d | 0 | 0.438; 0.380 | 40.5, -, 99.7 | 121.8, -, 204.8 | 19.0, 36.7 | 58.1, 28.4, 28.4 |
| | 2.8 | 0.461; 0.389 | 42.2, -, 100.7 | 126.8, -, 209.0 | 23.6, 44.8 | 71.7, 33.9, 36.2 |
| | 0.4 | 0.459; 0.382 | 41.8, -, 100.7 | 125.5, -, 206.9 | 23.2, 42.6 | 67.7, 32.2, 33.9 |

- By the medians, version 2 takes **8% more CPU than b12e7723, and 12% over HTTP/2,** most of it in stores. Its mean read is 17 ms shorter, and its writes are 1 to 2 ms longer.
- A read's floor is the round trip to its home, even if a standby answers it. So the p99 above the floor shows nothing of that gain.
- The aims for CPU are a half and a third of 37f6551's, which did not run. They are taken from [its median of 89 µs](#figures-of-6e4cd2cc).
- Over HTTP/1.1, the generators of b12e7723 and version 2 dropped 4,300 to 6,900 requests a run, all for the site that was cut off.
- d1c83e2 served 150,000, 142,000 and 106,000 a second. Its generator dropped 93,000, 247,000 and 605,000 requests for surviving sites, which are not among its failures. Other tenants took more of its runs than of version 2's, so its first run is the fair one.

### On eight cores

Three labs of one build ran at once, each on eight cores of its own: transfers, the mix and an idle one. No request failed.

```sh
cellgate bench --http2 --cut none --users 2000000 --stores 1 --gateways 1 --warmup 22s --duration 15s --workload transfers --rate 25000
cellgate bench --http2 --cut none --users 2000000 --stores 1 --gateways 1 --warmup 22s --duration 15s --rate 60000
cellgate lab up --dir $LAB --stores 1 --gateways 1    # then /proc, from 45 to 60 s, for nodes and proxies
```

| | b12e7723 | 4a00d768 |
|---|---|---|
| Stolen, % | 0.1, 0, 0 | 0, 0, 11 |
| A transfer, µs: stores | 141.2, 123.7, 123.5 | 153.3, 143.2, 160.4 |
| All servers | 179.2, 161.1, 160.8 | 194.4, 185.0, 206.9 |
| Its p99 above the floor, ms | 35, 28, 28 | 41, 32, 116 |
| The mix, µs: stores | 41.8, 38.3, 38.1 | 48.7, 45.1, 56.9 |
| All servers | 61.8, 57.5, 57.1 | 70.6, 66.8, 81.4 |
| Its p99 above the floor, ms: reads | 15, 13, 13 | 15, 13, 60 |
| Writes | 28, 24, 24 | 30, 26, 121 |
| Idle, cores | 0.56, 0.60, 0.58 | 0.64, 0.63, 0.98 |

By the medians, which the crowded third run raises, **a transfer costs the stores 24% more, and the mix costs 23% more.** In that run the mix's generator sent 98,000 requests late.
An idle lab costs as much after 45 s as [in its first seconds](store-costs-fourth-pass.md#results), so first flushes were not the cause. [That page](store-costs-fourth-pass.md#results) also has b81d7338's runs, side by side with b12e7723's.

### Beside PostgreSQL and etcd

These ran in the second sitting, in turn, under a harness outside this repository. Other tenants took at most 0.5%. Each load lasted 8 s, after a warm-up of 4 s, on a million accounts.

- **Cellgate** ran `bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --cut none --workload peers`. The lab and its generator shared eight cores.
- **A database** had two copies, which both sync a write, on two of those cores or on all eight. Its 16 clients ran on other cores, in a closed loop with no delay. No request failed, and the hottest account's balance matched its acknowledged writes.

| | Requests/s | CPU per request, µs | Reads' p99 above the floor, ms |
|---|---|---|---|
| Cellgate | 15,000 | 111.6, 137.8, 156.5 | 22, 20, 43 |
| Cellgate over HTTP/2 | 60,000 | 51.2, 60.9, 52.7 | 45, 46, 45 |
| PostgreSQL 18.6 on two cores | 13,940; 12,596; 14,377 | 122.3, 136.5, 118.8 | |
| On eight | 24,369; 24,633; 25,626 | 159.8, 163.8, 153.0 | |
| etcd 3.4 on two | 1,269; 1,324; 1,280 | 1,461; 1,391; 1,443 | |

We did not trace why Cellgate's runs at 15,000 differ by 40%, or why its reads' tail is longer here than with the reference mix.

For an outage, the leader's site was cut off, with the lab's round trips between five sites. A client at the nearest site started a write every 10 ms, until one was acknowledged.
Each trial had a fresh, nearly idle group, and eight ran at once. Patroni had a strict synchronous standby, and its etcd's leader survived.

| System | Settings | Every trial, s |
|---|---|---|
| etcd 3.4, five members | Default | 1.17, 1.17, 1.27, 1.51, 3.23, 5.43 |
| | Heartbeat 45 ms, election 900 ms, pre-vote: the tightest that its docs advise | 1.10, 1.23, 1.29, 1.31, 1.43, 1.43 |
| | The same with an election of 270 ms | 0.49, 0.49, 0.55, 0.55, 0.56, 0.67 |
| Patroni 3.0, PostgreSQL 15 | Default | 32.4, 34.7, and one with no result in 100 s, start-up included |
| | `ttl` 20, `loop_wait` 1, `retry_timeout` 3, `wal_retrieve_retry_interval` 100 ms | 24.3, 24.4, 24.7 |

The like figure for Cellgate is its nearest-site median, 0.38 to 0.39 s, at 150,000 requests a second. Its controller's leader was not in the site that was cut off.
