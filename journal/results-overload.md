# Overload, routing and size, in labs

These runs are of the commits that they name, and their commands are as they were then. [Results](../docs/results.md) has the current ones.

Every figure below comes from a lab on one 32-core AMD EPYC virtual machine. A **quiet** machine ran nothing but labs, up to three at once
on cores of their own, though its host had other tenants. A **shared** one had other work, at a load average of 6 to 200. Each
figure is from one run unless it gives several or a range. [Scale](results-many-machines.md) has what ran on many machines.

`scripts/strain` loads a lab, applies timed faults and prints each second. It times the [write outage](../docs/testing.md#the-outage) on 6
of the stopped cells, or 25 with `-probed 25`. Give each run a fresh copy of the seeded lab.

```sh
go build -o /tmp/cellgate ./cmd/cellgate && go build -o /tmp/strain ./scripts/strain
/tmp/cellgate lab seed --users 200000 --entries 1000000 --stores 1 --gateways 1 --dir /tmp/lab
strain() { /tmp/strain -dir /tmp/lab -binary /tmp/cellgate -users 200000 "$@"; }
pin=store-a1=0,store-b1=1,store-c1=2,store-d1=3,store-e1=4    # and keep the rest off those cores
pin=$pin,controller-a=5,controller-b=6,controller-c=7,controller-d=8,controller-e=9
```

## Retry storms

`go test -v ./internal/admission` runs real gateways and routers on a **simulated** clock. Callers send no header, hang up after 0.5 or 1 s, and retry at once.

| Model | Result |
|---|---|
| A store, its host or a site's router at 2 to 10 times its capacity | 99% or more of capacity from the third second, and over 80% before. Nothing fails 3 s after the surge |
| A cut that leaves the survivors 80% busy, with five tries | No cell goes 1 s without a write, and the storm is over in 2 s |
| The same with callers who hang up after 250 ms, through routers | Over within 9 s, or 2 s if they declare their timeout. With the stores' hosts full, **some patient writes fail too** |
| A hot cell at three times its store's capacity | Other cells' p99 rises by less than 20% |
| Hosts that a quota stops for 20 to 100 ms, three times a second | Nothing is refused at 84% busy, and a full store serves over 90%. A hot cell that fills such a host **slows the other cells, and some of their requests are refused** |
| 2,000 gateways with no routers, at twice the capacity | About 75%. Nothing fails 7 s after the surge |

Stores with a whole core outrun the load that one machine can make. [The journal](admission.md#in-the-lab) has runs of slowed ones.

## Routing with 2,000 gateways

Where a site has more than two stores, its gateways take their routes from those, and otherwise from its member. These labs had one
store a site. Stores and members had a core each, and the gateways shared eighteen. A push is timed by the nodes' debug logs,
from the first member's applying a commit to the last gateway's holding it, leaving out those that are cut off.

```sh
big() { taskset -c 10-13 /tmp/strain -dir /tmp/lab -binary /tmp/cellgate -users 200000 -pin $pin,gateway=14-31 -gateways 400 -rate 8000 "$@"; }
big -duration 22s -steps '3s cut c; 10s heal'
big -duration 18s -steps '2s kill-gateways; 4s up'
```

| Quiet machine, two runs | Result | Aim |
|---|---|---|
| Push in a failover, 13 commits | Medians 89 and 202 ms, worst 119 and 254 | 150 ms: **met in one run** |
| Push in a failback, about 80 commits | Medians 53 and 57 ms, worst 162 and 140 | 150 ms: **worst missed in one run** |
| Write outage | 0.47 and 0.49 s, as with 5 gateways | |
| A site healed, with its 400 gateways | No move but the failback. p99 251 and 320 ms for one second, from about 180 | no disturbance: **missed** in that second |
| 1,995 gateways started within 16 s (one run) | No failure and no move; p99 up to 194 ms, from 170. Killing them had lifted it to 0.9 s for two seconds | no disturbance |

The gateways kept 9 to 11 cores busy, and a push wakes them all, so these times include waiting for a core. With 5 gateways the worst push
was 16 to 25 ms, and with 200 it was 34 ms.

```sh
strain -gateways 40 -push-share 0.1 -rate 1000 -duration 10s -steps '1s block-push; 3s cut c' -check
strain -gateways 40 -push-share 1 -rate 1000 -duration 10s -steps '1s delay-push 10s; 3s cut c' -check
```

| Shared machine, 200 gateways | Write outage | Aim |
|---|---|---|
| Push blocked for a tenth | 0.66 s for them, 0.44 s for the rest. The check passed | 2 s more |
| Push delayed by 10 s for all | 0.51 s. The check passed | 2 s more |

## Many cells at once

```sh
strain -rate 3000 -probed 25 -duration 8s -steps '2s cut c; 2.21s kill leader' -check
```

| Shared machine | Result | Aim |
|---|---|---|
| From `isolated` to `open`, 102 cells, three runs | 160 to 177 ms | |
| The slowest of them, in an earlier build that moves only that cell | 169 to 172 ms | 1.5 times |
| Write outage with the leader killed between the two entries, two runs | 0.78 s, against 0.48 and 0.49 s | 1 s more |

In every run, `cellgate events` had each cell's epochs in order and without a gap.

## Size

Commit `457c7b4` on a quiet machine, three runs each. Seed the lab with the size in question and `--stores 2 --gateways 2`, and give `-users` to match.

```sh
strain -rate 10000 -probed 25 -duration 10s -steps '3s cut c; 8s kill store-c1; 8.5s start store-c1'
```

| Users | Entries | Write outage, s | Largest store | A store's data | From its start until it listens |
|---|---|---|---|---|---|
| 1 million | 5 million | 0.46, 0.52*, 0.46 | 83 MiB | 0.14 GiB | 0.09 s |
| 1 million | 50 million | 0.47, 0.50†, 0.47 | 122 MiB | 1.3 GiB | 0.09 to 0.11 s |
| 40 million | 60 million | 0.48, 0.46, 0.53* | 615 MiB | 1.8 GiB | 0.09 s |

A * marks a run with the leader in the cut site, and † one in which the host took over 5% of the machine. No request failed at a surviving site.
These runs were too short to fill a store's caches or to leave it much log to replay, and 400 million entries did not fit the disk.
[Performance](results-one-machine.md#other-calls) has a restart after heavy load, and the import: 40 million accounts in **110 s** (`9b79cac`).

With no spares, on a shared machine, the outage was 0.64 to 0.66 s (`cd24e03`), against 0.60 to 0.63 s with them (`fafc05d` or before).

## The return

The lab has 1 million users and 10 million entries. The stores are the real ones, on a core each, and about a third busy.

```sh
strain -pin $pin -users 1000000 -rate 10000 -probed 25 -duration 150s -steps '8s cut c; 103s heal' -check
```

Two commits ran alternately on a quiet machine, three times each. `cd374f9` is from before the present pace of copying. Latencies
are the mean of each second's p99 in ms, with the worst second in brackets.

| | `457c7b4` | `cd374f9` |
|---|---|---|
| Five sites | 167 to 168 (174) | 167 to 168 (174) |
| Four sites, from 2 s after the cut | 178 to 179 (185) | 178 to 179 (185) |
| 153 new spares being built | 179 to 180 (185) | 178 to 184 (207) |
| The site refilled and its cells moved back, first 37 s | 174 to 175 (183) | 174 to 175 (184) |
| From the cut to three copies of every cell, with 60 s of grace | 83 s | 82 to 83 s |
| From the heal until every cell is back | 38 to 41 s | 36 to 37 s |
| Failed requests at surviving sites | 0 | 0 |

Every check passed, and p99 rose by less than the aim of 20%. These stores have room; a full one [copies far more slowly](../docs/overload.md#copying).
After a cut of only 10 s, every cell had three copies within 1 s of the heal and was back after 32 s (`fafc05d` or before, shared machine).

## At ten times the size

On small real machines, [packets](results-many-machines.md) are the first limit. In the design it is that **every gateway talks to every store**. With 20,000
gateways each store would keep 20,000 connections, at a measured 34 KiB each, and a restarted one-core store would need 40 s to accept them at
its limit of 500 handshakes a second. [Relays](scale-relays.md) would lift both, and cost more than they save at the present size.

## Storms on one-core machines, under windows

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

## Storms: figures of 36c8bd20

Five stores and three busy loops share one core. Callers send transfers, try three times, and hang up after 1 s. A surge is three times each run's capacity for 10 s; its figure is the share of capacity served in the worst 5 s.
The commits alternated, under an outside harness that checks no answers. **In most surges callers or gateways were full too,** and other tenants slowed the last round.

| Case | Now | 37f6551 | Aim |
|---|---|---|---|
| Capacity, transfers/s | 7,030 to 8,760 | 3,385 to 6,117 | |
| A surge | **42, 42, 30%** | 4, 9, 34% | 85% |
| Failures end within, s | 1.4, **3.4, over 7** | over 6.9 | 3 |
| Callers of 0.5 s | **37, 27, 20%** | 10, 7, 21% | 70% |
| Through routers | **41, 60, 30%** | 10, 8, 9% | 85% |
| Reference mix, seven loops | **54, 53, 14%** | 39, 67, 43% | 85% |
| Partition at 75%: load served | 98, 98, **42%** | 90, 92, 39% | 90% |
| Failures at 80% load | **645, 9,867, 29,276** | 13,481, 3,927, 292 | none |
| In a burst | **36, 13,730, 43,713** | 1,865, 1,831, 4,579 | none |
| In a partition at 60% | **134, 609, 25,363** | 131, 2, 2,795 | none |

Five rigs ran at once. [With one, on twelve quiet cores](starved-stores.md#one-rig-with-room-for-its-callers), a surge served **74**, 87 and 104%, and failures ended within 1.1 s. A full router and a [full gateways' host](gateway-loops.md) also **missed 85%**.
