# Between rounds

**Problem.** [Rounds of 4 ms](a-loop-for-each-core.md) saved CPU, but put writes' p99 over the limit of 30 ms above the floor. A write waited for five rounds at stores.
Two followed a sync, which may take a tenth of a round, since a sleeping loop could not be woken.

## Options

`cellgate bench --http2` at 150,000/s on a 32-core AMD EPYC, with ten stores and a disk that syncs in 0.3 ms. There were two sittings, each of three alternating runs of 6 or 8 s, so no compaction is counted. All passed the check. Latencies are in ms above the floor.

| Design | Stores' µs | Reads, p99 | Writes, median | Writes, p99 |
|---|---|---|---|---|
| *First sitting, 500,000 users* | | | | |
| 37f6551, over HTTP/1.1; its runs waited most for the host | 38.6 to 41.1 | 14.9 to 27.2 | 13.4 to 21.8 | 26.1 to 45.7 |
| Before (8dec75fb) | 31.0 to 33.9 | 12.1 to 12.6 | 23.4 to 23.9 | 30.6 to 31.9 |
| A sync's end has a round of its own, with no reads (c40cc607) | 36.2 to 38.6 | 11.5 to 12.0 | 16.3 to 17.0 | 23.4 to 25.1 |
| *Second sitting, 300,000 users* | | | | |
| Before | 32.2 to 36.5 | 12.2 to 17.7 | 23.6 to 24.6 | 31.3 to 41.0 |
| **Also, a round's packets wait up to 2 ms for its sync** | 32.6 to 36.3 | 12.3 to 13.0 | 17.2 to 18.0 | 23.9 to 25.6 |
| The same with rounds of 5 ms | 31.7 to 34.1 | 13.9 to 14.3 | 19.9 to 20.5 | 27.7 to 28.9 |

The extra round alone wrote each connection twice, for 15% more CPU. Holding the packets wins that back, and costs reads about 1 ms. After a sync of over 2 ms nothing is held, so a slow disk pays the CPU and its reads do not wait.
Rounds of 5 ms save 4%, but leave no margin under either limit.

**Chores.** Transfers and pulses, 15% of a store's CPU, came before a round's sync and packets. They now follow them, and mostly fill the wait for the sync. After 8 ms with no gap they are done in a turn, so a full store works as before.

Each step alone, in single runs at 45,000/s on six cores of a busy Xeon:

| | Stores' µs | Reads, p99 | Writes, median and p99 |
|---|---|---|---|
| Before | 36.7 | 14.9 | 25.3; 118 |
| The sync's own round | 40.2 | 15.1 | 18.0; 28.6 |
| And chores | 40.9 | 14.5 | 17.5; 25.9 |

There, about one run in three of any design has a p99 of 55 to 120 ms for writes, with reads unharmed. We take that for the shared disk, but have not shown it.

## A move multiplied the rounds

While any of its cells moved, a store's rounds lasted 1 ms. That is when a site has been lost, and all through a failback. With that state forced on, at 25,000/s, one run each:

| | Stores' µs |
|---|---|
| Rounds of 1 ms | 88 |
| The same, but other cells' packets and syncs keep their pace (cfbb3ff4) | 68 |
| No move | 53 |

A record and a sync's end now wake the loop anyway, so only a move's few messages between stores gain from short rounds. With two cores or more they are gone (d8442ea0).
A cut at 500,000/s on the 32 cores then had outages of 0.56 and 0.57 s, against 0.54 and 0.95 before. No request failed on either side, so this does not show a higher limit. The generator was late with 0.7 to 2.9 million.
It may be why a store of the [lean cluster](lean-cluster.md) was full during failback, as packets cost more there. That has not been tried.

## Small stores

Huge pages were for three threads and more. With two they save 12%: 54.4 and 54.7 µs at 25,000/s, against 61.7 and 65.0. Those runs had the extra round but did not hold packets.

Five such stores on the Xeon's six cores, at 25,000/s over HTTP/1.1, in three alternating runs while the machine was very busy:

| | Stores' µs | Reads, p99 | Writes, median | Writes, p99 |
|---|---|---|---|---|
| 37f6551 | 43; 44; 42 | 16; 12; 10 | 27; 27; 23 | 58; 90; 33 |
| f73e3ef8 | 60; 56; 49 | 15; 12; 11 | 20; 16; 14 | 33; 24; 20 |

**So they answer sooner, but still cost 18 to 38% more.** They now sync twice as often, and have checksums, digests and streamed transfers. We have not parted those.

## Mended after these runs

- A loop claims several light turns at once, and frees them together. So a task that waited for the disk held up the other workers in its job. A test of stuck turns hung once, probably for that. A task now runs only in a turn that is claimed alone.
- The short turn after a sync did not tell the shedder of its answers, so they took up room until the worker's next turn. We found that by reading, when the drill `rough-ready-routed` had refusals. It also has them without these changes.

## Not done

- **A third of the cost.** The profile is flat and bound by memory: the same stores take 21 µs at 500,000/s. Syncs take 7%, and reading and writing connections 16%.
- **Syncing at the home during the round trip** would take one sync off a write's path. It would also put an unchecked entry on a disk, which [the standby's check](follower-check.md) forbids.
- **Pages** take 17% on a long history, mostly in Pebble's seeks, with no part over 3%. **Preloading** shows as 6%, but it probably takes misses of the processor's cache that the write would otherwise take.
  The scrubber empties the page cache on purpose, so a page's miss can keep it on. Fetching a slot's parity ahead is aimed at 1.7% of that profile, and was not timed alone.
- **Refusals with idle cores** were not reproduced. The code allows two causes: a home refuses while its standby is full, and one worker's standing queue starts shedding for the whole store.
