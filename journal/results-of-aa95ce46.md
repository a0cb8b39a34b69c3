# Results of aa95ce46

These were the published figures of aa95ce46 on one machine. Misses are in bold. [Results](../docs/results.md) has the present ones.

## One large machine

A lab and its generator shared a virtual machine with 32 AMD EPYC vCPUs, without TLS for callers. Two commits ran in turn, three times each, and every run passed the check. A steady phase of 8 s is too short for stores to flush.
Other tenants slowed the first round. 37f6551 had not finished the sweep with which it starts, which raises its reads' p99 and its CPU.

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 8s --cut e --cut-for 3s --failback 2s
```

| Run | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs | Failed at surviving sites |
|---|---|---|---|---|---|
| As shown | 0.49, 0.40, 0.42 | **23, 17, 17** | **47, 37, 37** | **66, 58, 60** | 0 |
| With `--http2` | 0.41, 0.40, 0.48 | 15, 13, 13 | **33, 30, 36** | **42, 38, 38** | 0 |
| 37f6551, as shown | 0.43, 0.45, 0.43 | 119, 107, 104 | 79, 43, 37 | 88, 84, 82 | 0 |
| `--gateways 2 --rate 280000`, twice | **3.9, 0.52** | 92, 43 | 187, 94 | 57, 58 | **131,130**, 0 |
| 37f6551, the same | 1.8, 3.0, 3.0 | 1,133, 806, 609 | 1,239, 856, 673 | 77, 70, 61 | 22,531, 16,511, 9,582 |

The aims are 15 ms for reads and 30 for writes, and half of 37f6551's CPU, or a third over HTTP/2. At 280,000 they are 0.5 s and no failure; there the generator fell behind in every run.
At low rates a request costs more, and [stores cost more than 37f6551's](fixed-costs.md).

## Storms

Five stores and three busy loops share one core of a quiet machine. Callers send transfers, hang up, and try three times. A surge is three times the capacity for 10 s, and its figure is the share of capacity served in the worst 5 s.
The two commits ran in turn, three times each, under a harness outside this repository that checks no answers. A [benchmark](../docs/testing.md#bench) has the same rig. The newer commit is 83422421, shortly before aa95ce46.

| Case, and when callers hang up | Newer | 37f6551 | Aim |
|---|---|---|---|
| Capacity, transfers/s | 4,970 to 5,660 | 4,480 to 6,410 | |
| A surge, 1 s | 90, 104, 96% | 8, 49, 95% | 85% |
| Failures then end within | 1.0, 1.3, 0.7 s | 4.2, 6.3, over 7 s | 3 s |
| A surge, 0.5 s | **62**, 93, 77% | 11, 13, 8% | 70% |
| Failures then end within | 2.4, **3.7, over 6.6** s | 4.5, over 6.9, over 7 s | 3 s |
| Attempts failed in a partition at 60% load, 1 s | **359, 451, 66** | 9,822, 735, 0 | none |

**On a host that other tenants crowd, [both did far worse](shedding.md#against-37f6551).** In earlier runs a [full router](shedding.md#what-is-missed) and a [full gateways' host](gateway-loops.md) each **missed 85%**, and failures went on after a partition at 75% load.

## The runs that replaced them

36c8bd20 and 37f6551 ran in turn. These details did not fit the page. The wait is the time that the 32 vCPUs together waited for their host in a run.

| In the order of the runs | 36c8bd20 | 37f6551 |
|---|---|---|
| `bench`: wait, s | 608, 77, 3 | 1,118, 1, 78 |
| 150,000/s, µs a request: gateways; stores | 36, 24, 31; 34, 22, 27 | 53, 37, 41; 63, 39, 46 |
| The same over HTTP/2 | 14, 10, 12; 33, 23, 26 | |
| 280,000/s | 42, 31, 33; 23, 23, 25 | 79, 35, 46; 59, 25, 33 |
| 600,000/s over HTTP/2 | 11, 13, 12; 17, 18, 19 | |
| Storms: wait, s | 1, 33, 262 | 15, 185, 12 |
| A surge, 1 s: served a second in the worst 5 s | 3,037, 3,410, 2,467 | 132, 345, 2,070 |
| Failures end within, s: callers of 0.5 s | 1.1, 6.0, over 7 | over 6.8 each |
| Through routers | 0.9, 2.1, 6.5 | over 6.7 each |
| The reference mix | over 6.6 each | over 7, 4.2, over 7 |
| Failures from 3 s after a partition at 75% | 0, 0, 60,216 | 4,267, 3,199, 67,846 |

Five storm rigs ran at once, on six vCPUs each. The partition at 75% followed a surge in its rig. Loads follow each run's capacity, so 36c8bd20 was offered more: 1.1 to 2.6 times as much.
The harness found its callers or gateways full in 11 of 36c8bd20's 12 surges, and in 7 of 37f6551's. That does not explain all of the fall since 83422421: the one sound surge, through routers on a quiet host, served 41%. The cause is not known. [With two rigs at once](starved-stores.md#did-the-last-gate-make-bursts-fail) the same commit served 70 to 130%.
