# A write's latency, and the highest rate

**Problems.** At 150,000 requests/s a write's p99 was 12.5 ms above the network's floor, against a target of 10. And nobody had looked
for the highest rate since the event loops came, against a target of 300,000. Both are still missed, and no setting was changed.

The figures are from a 32-core machine that ran nothing else, but whose host was at times busy. Each is one run.

## Where a write's time goes

`cellgate bench --stores 1 --gateways 1 --users 1000000 --entries 2000000 --workload peers --rate 150000 --cut none --warmup 2s
--duration 3s`, with timers added for the purpose. That run's writes took 9.7 ms above the floor at the median, and 15.7 at p99.

| Step | Times in a write | Median, ms | p99 | From |
|---|---|---|---|---|
| The generator's beat | 2 | 0.25 | 0.5 | its period |
| Waiting for the gateway's beat | 1 | 0.9 | 2.8 | its period, and its timed lateness |
| The gateway's turn | 1 | 0.6 | 1.6 | timed |
| A proxy's tick | up to 4 | 0.13 | 0.25 | its period |
| Waiting for a store's round | 4 | 0.55 | about 2 | half its timed period, or the whole |
| The round, which sends only as it ends | 3 | 0.35 | 2.1 | timed |
| From the standby's append until it is durable | 1 | 1.4 | 5.0 | timed; the sync itself is 0.8 and 3.0 |

The four rounds take in the request, the append, the end of the sync and the acknowledgement. The medians add up to 7.2 ms. Writing the
answers and waiting for a core were not timed. No step is large, and the longest tail is that of the one disk that five stores share.

## Tried

Two runs of each, taken in turn. "Finer tools" are a proxy tick of 100 µs and a generator beat of 250 µs, which flatter no node but
measure it more closely.

| Design | Write p50, ms | p99 | Server CPU, µs |
|---|---|---|---|
| **Rounds of 1 ms, a beat of 2 ms (kept)** | 8.7, 9.8 | 13.1, 15.1 | 57, 68 |
| Rounds of 0.5 ms | 8.1, 7.9 | 15.8, 17.5 | 71, 68 |
| Rounds of 0.5 ms, a beat of 1 ms | 7.2, 7.9 | 13.1, 20.7 | 73, 74 |
| A beat of 1 ms, finer tools | 7.9, 7.9 | 13.0, 13.1 | 63, 66 |
| Rounds of 0.5 ms, a beat of 1 ms, finer tools | 6.3, 8.5 | 11.3, 17.3 | 71, 74 |

Shorter periods take 1 to 2 ms off the median, for up to a quarter more CPU. They do not reliably move the p99, and none reached 10.
Even with the stores' files in memory it was 17 ms, while the host was busy.

Not built: starting a round as the sync ends, in place of on the clock. On paper it saves about 0.5 ms.

## The highest rate

Reference traffic, 40 million users and 60 million entries. Each shape's rates ran in order on one lab, for only 4 s each; the last
row's 260,000 and 300,000 ran on another. No request went unsent, and every check passed.

```sh
BIG="--dir big --users 40000000 --entries 60000000"
cellgate lab seed --stores 2 --gateways 2 $BIG && cellgate lab up --dir big
cellgate bench $BIG --rate 200000 --cut none --warmup 3s --duration 4s    # the first with --warmup 6s
```

The table has the p99 above the floor in ms, for reads and then writes, and the server's CPU for a request.

| Stores and gateways in a site | 200,000/s | 230,000/s | 260,000/s |
|---|---|---|---|
| 1 and 1, on a busy host | 30, 60; 74 µs | 47, 70; 65 µs | |
| 1 and 2 | 12, 32; 71 µs | 22, 53; 68 µs | 28, 63; 61 µs |
| **2 and 2, the default** | 13, 24; 80 µs | 24, 48; 73 µs | 96, 160; 71 µs * |

\* The only run with failures: 6,491 requests, on a lab that had just started. Their cause was not looked into. At 300,000/s that lab
then served 293,500, with a write p99 of 509 ms.

So the highest rate within 50 ms is 230,000/s, in one run, and only in the default shape. But that shape is dear: on the peers' workload
at 150,000/s it cost 88 µs with a write p99 of 24 ms, where one store and one gateway cost 58 to 61 µs with 13 to 15 ms.

At 300,000/s, with 1 million users and a busy host, only one store and two gateways a site kept up, with a write p99 of 315 ms. The
servers take 16 of the 32 cores at that rate, and the generator and the proxies about 9 more.

## Is the top rate worse with levels?

At 300,000/s with 40 million users, `9b79cac` had a write p99 of 105 and 124 ms above the floor. On another day `457c7b4` had 189 to 839. So the two were run in turn, each on its own lab.

| Three runs | Served a second | Write p99 above the floor | CPU per request |
|---|---|---|---|
| `9b79cac` | 245,000†, 303,000, 250,000† | 882†, 574, 909† ms | 70†, 58, 68† µs |
| `457c7b4`'s nodes | 274,000, 277,000, 300,000 | 1,411, 1,575, 163 ms | 63, 65, 57 µs |

The host took cores in the runs marked †, and the first of them failed 38 requests. The old commit did not repeat its own figure, and the new one has both the best run and the two worst. The machine
is full at that rate, so this neither shows a regression nor rules one out. Levels make callers wait in overload, which could lengthen the tail.
