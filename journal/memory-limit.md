# A history ten times the memory, on a slow disk

## The problem

[Segments](segments.md) had been measured with `GOMEMLIMIT` alone, so the kernel kept all their files in memory. No store had run under a real limit, and the claim that a read which misses delays no other cell rested on a model of the disk.

## The rig

Five stores, each in a memory cgroup of 160 MiB with 1.6 GB of history: 200,000 accounts of 130 entries, in all cells. Their files were taken out of the kernel's cache first.
For a slow disk, each store was also held to 300 reads a second. The machine's load average was about 100, so times are coarse.
A mistake made them worse: a stray process spun on one of the four cores that all these labs shared, and was found only at the end. Only the refill on the quiet machine was free of it.

## What a real limit showed

| Fault | How it showed | Fix |
|---|---|---|
| The kernel read ahead of lookups, by up to 8 MiB | An import of accounts that existed read 5 GB on each store, and timed out. Each miss pushed out all else | Segments are opened for random reads. A cursor reads ahead for itself, doubling up to 128 KiB |
| Workers waited for the disk to learn where a hot table ends | They learnt that again after each flush, and each 10 s. Pages had pushed those blocks out of both caches | The loader learns it once, and each flush raises it |
| Workers waited for the outbox's append-only rows | A batch of a new epoch puts one, and a repeated batch looks one up. So after a failover each pair of cells cost a wait | `Outbox.Peek` preloads both |
| The log's writes waited for reads | Linux reads a page that is not in memory before it writes a part of it | Each write is padded to the end of its page |
| A payment's one read queued behind 32 pages' | The disk serves in turn, so priority in our own queue gained little | Queries have at the disk only what it gets through in 10 ms |
| Open databases were in no budget | 200 KiB each, mostly Pebble's buffers for logs that it never writes: 30 MB for 154. Filters took 33 MB beside them, and the live heap came near Go's limit | They count against the filters' room, and the cache has an eighth where it had a quarter. Filters fell to about 1 MB there |
| The scrubber took each segment out of the kernel's cache to read it | By reading the code: a part of 128 MiB stayed cold for 50 s | It reads with `O_DIRECT`, which neither evicts nor fills |

The middle four were found by sampling the goroutines that were in a system call. They went in together, so their own gains are known only by their shares of 40 samples of one store:
its two loops were waiting for the outbox's rows in 36, and for a table's end or a row of it in 18. The log was held up in a write in 13. Afterwards no sample had any of those.

2,000 old pages a second were offered, which is several times what the disks could serve, beside 400 ordinary requests and 300 balances:

| p50 and p99, ms | Balances | Writes | Pages that were served |
|---|---|---|---|
| Without that flood | 54, 100 | 114, 213 | |
| Before, three runs | 343 to 472; 1,468 to 2,232 | 1,121 to 1,303; 2,446 to 2,958 | 1,117 to 1,299; 4,041 to 4,674 |
| After, two runs | 58, 60; 167, 178 | 229, 253; 447, 447 | 270, 284; 494, 516 |
| After, with no writes, two runs | 56, 55; 114, 108 | | 245, 243; 402, 398 |

Half as many pages again were served.
With no writes, balances hardly notice the flood. With them they do a little, which was not traced. Writes still pay, since each reads the index at its home and its standby, and this throttle lets reads out only once in 100 ms.

**Weighed and not built.** The index of checksums knows whether a hot row exists, and could answer for an absent one. But one flipped bit in it would then hide a row, where today a wrong answer takes two faults.

**A wrong guess.** The new reader of blocks passed every test and the simulator, and crashed all five stores in its first minute here. Pebble asks its logger whether to trace a read that took over 5 ms, and it had none.
`TestASlowReadOfASegmentGivesItsRow` now has one that slow.

**Left.** A worker still waits for the disk for a credit that comes back, for a hold, for a credit to a closed account, and for old log that a backup or `verify` asks for. [Dry runs](dry-runs.md) later ended those.

## A history against one a hundred times as long

260,000 entries against 26 million, both under that limit, on the fast disk. Each ran three times in turn at 1,500 requests/s, and lost a site for 6 s. Five sites shared two cores,
which were full during the cut, and a store has 154 small copies, so only the ratios mean anything. A seeded account's entries lie in one segment, which flatters pages.

| | Short | Long | Ratio of medians; the aim is 1.2 |
|---|---|---|---|
| Restart, s, nine each | 1.06 to 2.06 | 1.15 to 2.20 | 0.92 |
| Outage, s | 1.32, 2.19, 1.34 | 1.39, 2.87, 1.60 | 1.20 |
| Failed attempts at surviving sites | 0, 0, 0 | 7, 1,436, 3 | missed |
| Failback, s | 27, 27, 28 | 32, 44, 28 | 1.17 |
| Largest store, MiB | 144, 146, 149 | 144, 146, 148 | 1.00 |
| Stores' CPU for a request, µs | 594, 562, 587 | 655, 667, 702 | 1.14 |
| p99 of reads, pages included, ms | 143, 117, 144 | 140, 318, 146 | 1.02 |
| p99 of writes, ms | 321, 248, 300 | 282, 474, 303 | 1.01 |

Memory is equal because Go's collector fills its limit in both. An earlier pair on four cores, at 3,000 requests/s and before the fixes for the slow disk, had no failed attempt and worse ratios:
1.22 for CPU, 1.28 for writes' p99, and 1.36 for the outage, 0.98 s against 0.72. What a long history adds is a read of the disk for each write at its home and its standby.
d6b103ec ran once on the long history: 723 µs, an outage of 2.7 s with 98 failed attempts, and p99s of 220 and 425 ms. So the threefold CPU that was once seen near the limit did not come back, and counting the databases has no gain that these runs can show.

| | Short | Long |
|---|---|---|
| The backup's first cut, MB | 27 | 2,086 |
| Then 60,000 transfers and the next snapshots: log, hot state, segments, MB | 10.5, 4.2, 5.6 | 10.7, 4.6, 5.8 |
| The next `verify`, and another with nothing new, s | 22, 14 | 30, 11 |

Those snapshots were made due after 100 s, not six hours. So a day's backup is 270 bytes for each transfer, four times 22 for each account, and 1.2 GB of manifests.
`verify` then still took its waits for the disk as work, and rested three times as long again. On a calm store it now counts only its thread's CPU.

**A refill** of 1.5 GB in ten large cells took 11.6 to 12.7 s from the store's start, which is 119 to 131 MB/s, with no failed request. d6b103ec did the same, so nothing was changed.
That was three runs each on a quiet machine, at 36,000 requests/s, with the lab's eight cores 42% busy where 60% was intended. The first 4 s bring only 80 MB, as the pace rises, and then it is 250 MB/s.
On the busy machine, with 154 cells of 10 MB, it was 6 to 25 MB/s. By the code, four go at a time, each waits for some thirty syncs, and pressure halves the pace.

## An hour of load

95be466a, which is before the fixes for the slow disk, ran for an hour at 1,500 requests/s and 640 probes, with a backup. Five sites shared two cores, and each store had 256 MiB.
Every three minutes a site was cut off, or a store was killed, paused or emptied, for 15 s. **The check passed:** 7.8 million attempts and 3.4 million acknowledged writes, and `verify` then found all sound. No store ran out of memory.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| Largest live heap, sampled each two minutes, MiB | 96 | 102 | 103 | 110 | 124 | 111 |
| The median second's p99 of reads, ms | 115 | 127 | 220 | 243 | 297 | 514 |
| Of writes | 243 | 243 | 381 | 381 | 442 | 660 |
| Failed attempts at surviving sites | 0 | 1 | 28 | 31 | 83 | 56,000 |

- **Memory was nearly level.** The heap grew by the filters, which have a bound. The largest store had 190 MiB of its own after six minutes, which is Go's limit, and 205 at the end.
- **p99 was not level, so that aim is missed.** In the last 30 s, during a refill, the cluster was overloaded: stores were taken for dead, and the backup's newest cut was 47 s old. It had recovered a minute later.
- The cause is not settled. Afterwards the two cores were full, and a store waited 15 times as long as it ran. Other labs ran on the other two from minute 20, which would have pushed the stray process onto these, and the whole test suite ran from minute 48.
  But the collector also took 15% of a store by then, and the kernel's own 30 MB had left 10 to 40 MB for its cache. Raising the limit to 1 GiB, with Go's as it was, did not bring p99 down.
  The hour should be run again on a quiet machine, with cores to spare. [A second hour](ageing.md) did better.

## Cells of 1.6 million accounts

A build that puts all users in four cells ran with 4,000 requests/s for each, through three cuts, on four cores. One run of each size, before this entry's changes. No request failed at a surviving site, and both passed the check.

| Accounts in a cell | 156,000 | 1.6 million |
|---|---|---|
| The longest outage, s | 0.64 | 0.57; 0.92 with the leader's site, which the other run did not lose |
| Failback, s | 31 | 31 |
| p99 of reads and writes, ms | 100, 143 | 102, 152 |
| Stores' CPU for a request, µs | 62 | 80 |
| Largest store, with three such copies, MiB | 427 | 1,079 |

- The image had been suspected, but a flush already changes it in place. A copy's image, index and filters take 66 bytes for an account.
- A copy loads in 1.2 s. Standbys were loaded with an eighth of a core, so ten would have been cold for over a minute after a start. They now have an eighth of the machine.
- The longest `Apply` took 6 ms, as a buffer's table doubled. The index of checksums is rebuilt on the worker each time that a cell gains half as many accounts again, which by arithmetic is 40 ms at this size. That was left.
- A store that held three such copies was emptied under 6,000 requests/s, on two cores that were full. No request failed. Two snapshots of 253 MB were in after 45 s, and the third not yet at 52 s, since copying gives way.

## The defaults

- `GOMEMLIMIT` defaults to three quarters of the machine's or cgroup's memory, and a store's caches (`--memory-mib`) to half of `GOMEMLIMIT`. A larger `--memory-mib` raises the limit to twice itself.
