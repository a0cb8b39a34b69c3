# An hour of faults, and what a long history costs

[The first runs under a memory limit](memory-limit.md) left four figures unsound or unexplained. `scripts/ageing` repeats each, on a lab of five stores, and ends with the check.

## An hour of load

```sh
taskset -c 0,1 scripts/ageing soak --dir run --seconds 3600 --rate 700 --probe-every 4s --limit-mib 384
```

49890310 ran once, with 320 probes a second and a backup. Every three minutes a site was partitioned, or a store was killed, paused or emptied, for 15 s.
**No attempt failed at a surviving site, and the check passed,** on 3.7 million attempts and 1.6 million acknowledged writes. `verify --all` found all sound.

| Minutes | 0 to 12 | 12 to 24 | 24 to 36 | 36 to 48 | 48 to 60 |
|---|---|---|---|---|---|
| The median second's p99 of reads; of writes, ms | 104; 199 | 104; 199 | 99; 199 | 104; 199 | 104; 209 |
| The ninth decile's | 121; 231 | 127; 243 | 127; 255 | 140; 268 | 189; 345 |
| Largest store at the end, MiB; Go's limit was 288 | 214 | 222 | 229 | 237 | 239 |
| Its open files | 3,226 | 4,310 | 4,938 | 5,489 | 5,580 |
| The two cores busy, % | 77 to 83 | 76 to 82 | 76 to 81 | 79 to 88 | 75 to 94 |
| The machine's load average, on 32 cores | 51 to 76 | 34 to 73 | 20 to 103 | 39 to 68 | 53 to 85 |

- The median p99 is level. **The ninth decile is not.** Seconds with a p99 over 400 ms after each emptying were 2, 6, 8, 10 and 27. The data doubled in the hour, so refills had more to copy, and the last one met nearly full cores. The machine's share in that is not known.
- Memory rose by 12%, more slowly at the end, in step with the open segments. Merges begin at 16 flushes, or 40 minutes. Goroutines stayed at 527 to 529.
- The cores were meant to be half idle, but on this crowded machine a lab at 500 requests/s already took two thirds of them. Steal was under 1%.
- The report gave an outage of 10.1 s, which was the script's fault: it counted 6 s of deleting files as part of making the fault, and probes came each 4 s. No second's p99 was over 1.7 s.

### Again, with cores to spare

Two things had grown. Filters were still filling their budget, and [each flush leaked a little](bugs/flush-leaks-memory.md). So this hour began with a history that nearly fills that budget.

```sh
taskset -c 0-5 scripts/ageing soak --dir run --entries 14000000 --seconds 3600 --rate 3500 --limit-mib 320
```

f459698f ran once, with 640 probes a second, a backup and the same twenty faults. **Memory and p99 were level, and the check passed,** on 14.9 million attempts. `verify --all` found all sound.

| Minutes | 0 to 12 | 12 to 24 | 24 to 36 | 36 to 48 | 48 to 60 |
|---|---|---|---|---|---|
| The median second's p99 of reads; of writes, ms | 99; 199 | 99; 199 | 99; 199 | 99; 199 | 99; 199 |
| The ninth decile's | 104; 199 | 104; 209 | 104; 199 | 104; 199 | 104; 199 |
| Largest live heap at the end, MiB | 157 | 159 | 160 | 162 | 162 |
| Accounts and filters, whose budget is 45 | 45 | 45 | 45 | 45 | 45 |
| Largest store, which Go's limit of 240 bounds | 221 | 217 | 221 | 221 | 221 |
| Open files | 3,804 | 4,580 | 5,343 | 5,896 | 5,870 |
| Failed attempts at surviving sites | **28** | 0 | **28** | **24** | 0 |

- The live heap was 138 MiB after three minutes. From the twelfth it rose by 3%, in step with the open files, and stopped with them.
- **80 pages of history were refused** as overloaded, in nine seconds, none of them near a fault. Several stores refused at once each time. Their disk was shared with other heavy work, so a stall of it is the likely cause. That was not shown.
- After the first three minutes the cores were 37 to 52% busy, and lost up to 4% to steal. No second's p99 was over 0.9 s.
- Gateways stayed at 16 MiB. Members had 23 to 33, but for one sample of 78.

## A history a hundred times as long

```sh
taskset -c 0-2 scripts/ageing costs --dir run --entries 26000000 --limit-mib 160 --seconds 30 --probe-every 1s
```

Six labs of f459698f ran side by side, with under 1% of steal. They shared one disk with each other and with seven more. Every check passed.

| | 260,000 entries | 26 million, ten times the memory | Ratio of medians; the aim is 1.2 |
|---|---|---|---|
| Outage, with up to 1 s from the probes | 1.23, 1.22, 1.40 | 1.41, 1.37, 1.51 | 1.15 |
| Failback, s | 30.5, 29.9, 33.8 | 30.7, 30.2, 30.0 | 0.99 |
| Largest store, MiB, which Go's limit sets | 119, 118, 113 | 120, 120, 120 | 1.02 |
| Restart, s, nine each | 0.67 to 1.26 | 1.54 to 3.26 | **1.7** |
| Stores' CPU for a request, with the probes', µs | 783, 761, 921 | 1,172, 1,188, 1,221 | **1.5** |
| The median second's p99 of reads, ms | 99, 99, 109 | 199, 189, 199 | **2.0** |
| Of writes | 199, 199, 297 | 381, 345, 381 | **1.9** |
| Failed attempts at surviving sites | 0, 0, 0 | **4, 11,** 0 | |
| Cores busy, % | 73, 71, 83 | 94, 94, 95 | |

**So the aim is missed,** by more than in [the first runs](memory-limit.md#a-history-against-one-a-hundred-times-as-long). Those had another rig, and the old code was not run here, so whether the code got worse is not known. Full cores account for some of the p99.

We suspected the first building of indexes, and ran the six again with five cores each and 70 s of warming. That machine lost 6 to 52% to steal, so its times are void. The long labs failed 6,933 to 23,596 attempts there, against 1 to 67, and all passed the check.
But CPU was again 1.5 times, and a profile showed no indexing among the large costs. Of the long history's 3.75 s, against 2.23, reads that missed memory took 0.66, lookups in segments 0.32, and the collector 0.64, since the heap is near its limit.

## The outage of 2.9 s

```sh
taskset -c 0-3 scripts/ageing cut --dir run --entries 26000000 --limit-mib 160 --seconds 112 --every 45 --probe-every 500ms
```

Six labs ran side by side on a quiet machine, each with three partitions. Probes add up to 0.5 s to each figure.

| Outage, s | 260,000 entries | 26 million, ten times the memory |
|---|---|---|
| Four cores, 49890310 | 0.71, 0.73, 0.71 | 0.71, 0.71, 0.84 |
| Four cores, with [dry runs](dry-runs.md) and the two trials 1c6c06b4 and eae4df9f | 0.70, 0.77, 0.77 | 0.76, 0.77, 0.77 |
| Two cores, 49890310 | 1.65, 1.04, 1.08 | 1.65, 1.44, **9.88** |
| Failed attempts at surviving sites: four cores; two | 0; 3 | 0; 33,170 |

**So it takes full cores,** which the first rig had too. With cores to spare the ratio of medians is 1.0. But the long history fills them sooner: in a partition's first second, 49890310's four cores were 82 to 92% busy, against 61 to 65%.
Its stores read 22 to 26 MB in that second, against 3. That fits one page of the index for each of 3,000 writes, at its home and its standby. These probes make three quarters of the load writes, so **on such a load CPU is not within 1.2 times.**
The original run's logs are gone, so this is a reproduction and not a trace of it.

## A routine `verify`

`scripts/ageing verify --seconds 10 --rate 6000 --workload transfers` ran on four cores, with no limit on memory. Each routine run followed 60,000 transfers. Other cores of that machine lost 11 to 42% to steal, so the counts are sound and the times are coarse.

| | 260,000 entries | 26 million |
|---|---|---|
| The first run: keys; stores' CPU, s | 2.2 million; 17 | 157 million; 75 |
| Routine runs: million keys | 1.40, 1.39, 1.38 | 1.41, 1.38, 1.38 |
| Stores' CPU, s | 25, 25, 16 | 17, 19, 21 |
| Time, s | 28, 17, 7.5 | 9.2, 10, 11 |
| With nothing new: keys; s | 782,301; 7.8 | 782,424; 6.5 |

## A refill at 60% load

```sh
taskset -c 0-7 scripts/ageing refill --dir run --http2 --users 400000 --aged-cells 50 --aged-entries 600 --rate 63000 --every 52 --seconds 45
```

A store had 3.2 GB, nearly all in 30 of its 154 copies. Two labs ran on a quiet machine, 25 s apart. Each emptied three stores in turn, and counted for 45 s from each start. **No attempt of 10 million failed in either, but 100 MB/s is missed.**

| MB/s, and how busy the cores were just before | First store | Second | Third |
|---|---|---|---|
| 9d543324 | **71**, 67% | 55, 65% | 72, 87% |
| With a pace that doubles at first (eae4df9f) | **71**, 54% | 55, 71% | 37, 81% |

Only the first column is clean, with 151 and 153 copies whole. The later stores were emptied before the last had its cells back. During a refill the cores were 83 to 87% busy, since all five sites, the proxies and the load share them.
On three cores of a busy machine, where it made 23 MB/s, samples of the stacks showed three of the four large fetches waiting for the target's own pace. So copying gives way as designed, though whether to late syncs or to a queue was not found.

An earlier attempt made 4 to 25 MB/s. It is void: its load used HTTP/1.1 at three times what one process can send, and steal was 11 to 42%.

### One source at a time

We guessed that an emptied store, with only spares, need not give way. A trace of every store's pace said otherwise. The target's was at its ceiling for half of the time, and it is soon a home again, of the small cells.
But cells are wanted in the order of their homes, so all four large fetches were mostly from one source. The others stood idle, and each began its turn at 1 MiB/s.

The sources now share eight turns evenly, with windows of half the size (4c04cbb1). These runs had 1.65 GB (`--aged-cells 25`), one refill each, on five cores of a busy machine whose speed drifted. No attempt failed at a surviving site, and every check passed.

| MB/s | 42abda16 | Shared turns | And a pace that rises with the length of the calm (d1db17ac) | And no two halvings in a row |
|---|---|---|---|---|
| 25,000 requests/s; cores 52 to 64% busy before | 39 | 53 | 54, 51, 53 | |
| The same on a slower hour; 51 to 71% | 27 | 25 | 31 | 37, 36 |
| 10,000 requests/s; 30 to 54% | 52, 39 | 65, 95 | 77, 65 | |

- **100 MB/s at 60% is still missed.** The cores are then about 90% busy, and messages wait over 20 ms about once a second. Each such wait halves the pace once or twice. All five sites and their proxies share those cores; a store on a machine of its own has not been measured.
- The time runs until the last cell has failed back, which is 3 to 5 s after its copy.
- The last two columns were not kept. The first is within the noise, and the second gives way less to callers for a gain that two runs cannot show.
- On two full cores, side by side, 36 and 51 copies came in 40 s with shared turns, against 32 and 28. No attempt failed. The worst second's p99 of writes was 3.6 and 1.5 s, against 2.7 and 2.1.
- Four labs of 3.2 GB at once overloaded a quiet machine, and most timed out unchecked. The one full round made 16, 28, 38 and 42 MB/s, in the order of the columns.
- A quarter of the target's CPU is the audit, and as much again is reading sockets and writing files.

## Three copies of one large cell

A cell of 5 million entries once took 1.37 times as long to regain its third copy as one of 100,000, counting anything under 10 s as 10. The difference is the copying and auditing of its segments, which must grow with history.
The pace takes 4 s to reach its ceiling, and we guessed that this was most of it. In turn, on three cores of a busy machine:

| Seconds | Small | Large |
|---|---|---|
| As it is | 4.1, 4.5, 5.4 | 10.2, 9.7, 9.9 |
| The pace doubles until it first meets a queue (eae4df9f) | 4.4, 4.0, 5.0 | 8.5, 9.0, 10.1 |

That gain is within the noise, and there was none under load, so it was reverted. The ratios here are 1.00 to 1.02, but [on two cores](reproductions.md) they reach 1.9.

## A store with 8 MiB

[A tester](testers.md) saw such a store return more slowly than on 49890310. Builds with that default each had two cores, a backup and 2,000 requests/s. The cores were full before the store was emptied, and half of a store's CPU went to flushes in both builds: 154 copies share 2 MiB of buffers.

| Side by side; every check passed | 49890310 | f459698f |
|---|---|---|
| Copies whole after 70 s | 28, 91, 107 | 28, 70, 37 |
| Failed attempts at surviving sites | 844, 3,939, 4,908 | 792, 2,309, 1,372 |

So the slower return may be real, and **its cause was not found.** On a busy machine, one pair at 300 requests/s had 145 and 134 copies after 60 s, with no failure. One at 2,000 had 1 failed attempt against **105,914,** on a build with d1db17ac. That was not traced, and did not recur.

## Sizes

These are of f459698f, from `scripts/ageing sizes --seconds 25 --rate 3000 --http2` and from `BenchmarkHistory`, once each.

| Bytes | |
|---|---|
| Kept by a copy for a seeded entry | 118 |
| For a transfer, with keys of 17, 26 and 32 characters | 184, 212, 231 |
| Written by its three copies; and their padding | 2,558, 2,795, 2,949; 770 |
| Of that, to real logs, with keys of 17 | 1,049 |
| Between sites, the request included | 1,132; 1,178 on a slightly earlier build |
| To the backup's log; its segments added [96 earlier](memory-limit.md), and were not counted again | 160 |
| A copy's memory for an account and its 9.6 transfers | 110, where the manual allows 124 |

By the code, filters do not quite stop growing at their budget. An index is rewritten only to add a 32nd, so up to 0.2 bytes stay in memory for each transfer.

## The figures behind the size of disks

- With 32-character keys, a copy keeps 120 bytes for a ledger entry and 230 for a transfer, until that goes cold. Allow twice any further length of keys and ids.
- The index of events adds 56 bytes to a transfer with ids of 12 bytes, and 104 with ids of 36. The manual's formula takes the first.
- Before that index, a transfer wrote 3.3 to 11 kB, sent 1.2 kB between sites, and added 270 bytes to a backup. A copy's memory has 66 bytes for an account and 6 for a transfer. Past that, each payment reads two disks once.
- A lost site of five adds a quarter, a new copy needs a quarter more than its size, and the rest is for compactions, the log and the reserve.
