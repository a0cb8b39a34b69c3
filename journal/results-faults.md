# Drills, simulations and small benchmarks

These runs are of the commits that they name, and their commands are as they were then. [Results](../docs/results.md) has the current ones.

## Drills

The `ci` run is of `fa2ca07`, and the others are of `457c7b4`. All were on disk, and each lab had four cores of an AMD EPYC virtual machine.
Its other cores were busy during the runs of `457c7b4`.
No run lost or doubled an acknowledged write, served a stale read, applied a refused write or had two writers, apart from the loss
that `force-with-loss` asks for.

| `cellgate drill …` | Faults | Writes checked | Slowest resume | Outcome |
|---|---|---|---|---|
| `ci --parallel 3` | 255 | 1,053,562 | 3.7 s, but for `bad-input`'s 10.3 s, which includes waiting for its slow clients | all 52 pass |
| `random --faults 200 --seed 2207676076` | 200 | 172,466 | 4.8 s | pass |
| `random-double-delay --faults 200 --seed 1316532113` | 203 | 214,979 | 4.5 s | pass |
| `random-two-stores --faults 200 --seed 1191236113` | 202 | 177,776 | 2.8 s | pass |
| `random-three-stores --faults 200 --seed 2241819624` | 204 | 189,088 | 4.1 s | pass |

The `ci` row is one run, with no drill skipped.

With under two cores each, five `ci` drills failed on `b7ceab5`, by requests that were shed, unsent or timed out. With two, `add-and-drain` and
`rolling-restart` failed on `a36922b`. None of those runs had a wrong answer.

A lab needs two cores. On one, heartbeats take half to nearly all of the core, and overlapping faults [break the 30 s bound](drills.md#one-core-again),
though no run that reached its check found a wrong answer. These runs had the drill and the lab confined together with `taskset`, while the machine's other cores were overloaded:

| Cores | `cellgate drill …` | Outcome |
|---|---|---|
| 2 | `random --rate 600 --seed 7` | pass; slowest resume 6.8 s |
| 1 | `site-cut --rate 600` | **fail** twice: writes resumed within 2.5 s, but the site that was cut off refused some with 429 and not 503 |
| 1 | `random --rate 200 --seed 7` | pass; slowest resume 23.7 s |
| 1 | `random --rate 600 --seed 7` | **fail** in 11 runs of 12: cells that were serving answered 429 or 504 for over 30 s, or, once, the set-up timed out |

An [outside client and checker](drills.md#an-outside-check), which share no code with `load` or `check`, found no wrong answer.
A refused key is one whose every request got 409, 429 or 503. None of those was in a ledger. The checker caught all 13 breaches that were
planted in a real record.

A million seeded entries make a cell about 0.35 MB. Each lab had four cores, and got 600 to 1,200 requests a second, or three times that in a storm. Between them they had cuts, kills, freezes,
retry storms, wiped stores and damaged tables, and 19 faults at a snapshot's source or target in mid-copy. Each ended with `cellgate verify`
finding three sound copies of every cell.

| On `457c7b4`: stores and gateways in each site | Seeded entries | Faults | Requests | Writes checked | Refused keys | Snapshots | Slowest resume | Longest from a repair to `--safe-to-restart` |
|---|---|---|---|---|---|---|---|---|
| 3 and 2 | 2 million | 77 | 319,201 | 141,159 | 5,593 | 443 | 1.5 s | 6 s |
| 2 and 1, on 0.2 of a core a store | 12 million | 26 | 678,862 | 227,925 | 20,741 | 848 | 1.1 s | 80 s |
| 1 and 2, on 0.15 of a core a store | 3 million | 21 | 840,928 | 233,913 | 45,142 | 554 | 7.9 s | 191 s |

On `4394b01`, a site with 200 gateways returned during a lasting storm. No answer was wrong in 962,441 requests, and its last gateway
took writes after 16.8 s.

## The simulator

Measured on a shared AMD EPYC, on `457c7b4`. A seed takes about 70 ms of CPU and simulates about 10 s.
The first two rows are one run of `go test ./internal/tools/sim -run 'Seeds|LargeSites' -v -timeout 0 -first 601641628 -seeds 20000`.

| run | result | cells reopen after the last fault: median, p99, worst |
|---|---|---|
| 20,000 seeds, 58 simulated hours | all pass | 0.75 s, 5.7 s, 12.05 s |
| 4,000 seeds with three stores a site, 12 simulated hours | all pass | 0.75 s, 5.65 s, 11.45 s |
| `-run RealEngine -first 20000 -engine-seeds 4000`, 11 simulated hours, on a later commit | all pass | 0.85 s, 5.4 s, 11.85 s |
| `mutate -seeds 1000` | all 59 mutants are caught: 44 by a seed, and the rest only by a directed test | |
| `mutate -seeds 20000 small-limits` | all pass | |

[journal/simulator.md](simulator.md) has each mutant's row from an earlier build, longer runs, and the bugs found.

### Lasting faults

| Run | Commit | Failures | Longest wait in the rest |
|---|---|---|---|
| `two-way`, all | `d752282` | 8, each of one ready gateway behind routers, while the cell served others | 5.9 s |
| `one-way`, all, demanding a write through one gateway | `70f5620` | none | 16.9 s |
| `one-way`, one in 7 | `d752282` | 4, of the same kind | 6.4 s |
| `paths`, one in 3 | `d752282` | none | 14.9 s |
| `twelve-stores`, one in 10 | `d752282` | none | 20.5 s |

## Detection

These times from a cut to the verdict come from the real detector on **simulated** streams, with one store a site and
the lab's round trips. Each row had no false verdict in four runs of 30 simulated minutes.

| Conditions | Median of 20 cuts | Slowest |
|---|---|---|
| Calm | 219 ms | 239 ms |
| 2% loss, 20 ms of jitter | 342 ms | 429 ms |
| The same, and each process stalls for up to 150 ms about once a second | 394 ms | 534 ms |
| The same at twice the delay | 589 ms | 698 ms |
| One machine that freezes for up to 1 s about every 10 s, as does its network | 379 ms | 870 ms |

```sh
go test ./internal/controller/failover/detect -v -soak 30m -seed 1     # and seeds 2 to 4
```

Deciding takes 73 µs with 100 stores and nothing to do, and 0.7 ms for all the cells of a dead site, on one AMD EPYC
core (`go test ./internal/controller/failover -run - -bench Decide -cpu 1`).

## A starved store

In a lab with three stores a site and 9,000 requests/s, each store needs about 0.22 of a core. One of them was held to less for 10 s, on
eight cores of a busy AMD EPYC machine:

| Its share of a core | Its cells were open elsewhere after | Failed attempts | The same in a build that moves nothing (`cc7e7fc`) |
|---|---|---|---|
| 0.06 | 3.2 s | 7 | 0, with a p99 of up to 1.2 s throughout |
| 0.03 | 3.3 s | 0 | 1,130 and 1,548 |
| 0.015 | 1.3 s, as it was taken for dead | 0 | 18,025 |

Each is one run, at commit `6863cd0`. The callers are patient, and a second's p99 reached 2.1 s.

```sh
cellgate lab seed --users 200000 --entries 1000000 --stores 3 --gateways 2 --dir /tmp/lab
go run ./scripts/strain -dir /tmp/lab -binary cellgate -users 200000 -quota 0.9 -rate 9000 -duration 16s \
    -steps '3s starve store-b2=0.03; 13s feed store-b2'
```

## The wire

These are medians of three runs of `go test -run '^$' -bench . ./internal/transport/wire`, with both ends in one process on loopback. The
machine, a virtual AMD EPYC with 32 cores, had a load average of 50 to 80, which inflates every time.

| Benchmark | `GOMAXPROCS` | Both ends together |
|---|---|---|
| A 100-byte request and its reply, on one link, in two sets of runs at 40,000 and 97,000 a second | 2 | 7.8 and 7.9 µs of CPU; 2.3 and 0.57 ms round trip |
| A handshake | 1 | 1.9 ms of CPU |
| 2,000 gateway connections opened at once | 1 | 4.9 s, paced; 33 KiB of memory each |
| 102 routes to each of those connections | 1 | 126 ms |

## The lab's proxy

The proxy adds this to the one-way delay, the receiver's wake-up included (four deliveries a millisecond, on a busy 32-core AMD EPYC virtual machine, Linux,
`go test -run - -bench . ./internal/tools/lab/wan`). It never delivers early. With fewer than 8 cores it delivers once a millisecond
instead, to save CPU. On one core it delivers every 10 ms, and [heartbeats still take much of that core](#drills). On macOS it uses `poll`, and has been built but not run.

| Traffic on one proxy thread | p50 | p99 |
|---|---|---|
| Idle | 0.51 ms | 0.77 ms |
| 25,000 packets/s over 100 connections | 0.37 ms | 0.61 ms |

## Before the log relay

### The simulator and drills

110,910 [simulator](../docs/simulator.md) runs covered 339 simulated hours: 16,360 on 8e21446, 82,550 on bf9a676 and 12,000 on 2cb2fb7. None gave a wrong answer.

| Test | Runs | Failures | Slowest reopening |
|---|---|---|---|
| `Seeds` | 72,000 | none | 13.8 s |
| `Routers` | 21,750 | **one** [stuck cell](log-relay.md), fixed later | otherwise 13.9 s |
| `Sites`, `Cuts`, `Restored` | 12,800 | none | 19.1 s |
| `RealEngine` | 3,000 | none | 8.5 s |
| `Lasting -stride 23` | 1,360 | none | 14.1 s |

On 733f46e, `mutate -seeds 300` caught 78 of 79 mutants, 48 by a seed. A new test catches the survivor, `router-doubt`.

All 65 drills of `cellgate drill ci --parallel 8` passed on 4ce4a79, in one run of nine minutes.
`cellgate drill random --faults 200 --routers 2 --seed 431037294` passed on 8df7081, in 4 minutes 40 s on a busy 32-core machine. It checked 196,045 writes, and writes resumed within 1.6 s at worst.

## Seeds and drills during the last fixes

| Test | Commit | Runs | Failures |
|---|---|---|---|
| `RestoredMembers` | 516a679 | 22,000 | none |
| Every family | 625e7ed | 27,796 | [one of the product](bugs/joint-commit-without-own-marker.md), and [one of the checker](bugs/sim-forgets-a-payout.md) |
| Eleven families | d8ab982 and d2243b5 | 38,622 | [one of the checker](bugs/sim-misses-a-short-death.md) |
| Eleven families | aad5249 | 9,096 | none |

On f2ae57e, 69 of 73 drills passed on 10 busy cores. `small-limits`, `force-with-loss`, `host-router` and `concentrator` failed on time, and then passed 12 of 12 runs alone on 50c2b61.
