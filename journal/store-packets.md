# What a one-core store spends beside its requests

**Problem.** On one-core virtual machines, ten stores at 2,000 requests/s each kept their hosts 84% busy, and such a machine is throttled
above about 65%. Running the requests was a fifth of the samples. The rest was 3,800 packets, 14,000 context switches and the syncs of each
second. No test had shown it, since on a large machine other cores pay for all three.

## Roofline

For 4,000 requests/s on one of 50 stores: home, standby and spare to five cells each, all with different partners, and five routers' links.
A fifth of the requests are writes, and 14% transfers. A packet costs 55 to 100 µs, a sync 0.5 ms, and a wake-up about 60 µs. This table is arithmetic.

| Each second | Rounds of 1 ms | Rounds of 8 ms, as built |
|---|---|---|
| From routers, which write every 4 ms | 1,250 | 1,250 |
| Replies | 1,250 | 625 |
| The log to and from standbys, and its acknowledgements | 3,000 | 1,250 |
| Spares | 400 | 300 |
| Parcels and receipts, with TCP's acknowledgements | 3,000 | 1,000 |
| **Packets, and for each request** | 8,900, 2.2 | 4,400, 1.1 |
| Syncs | 400, as fast as the disk goes | 62 |
| Wake-ups of the loop | 1,000 | 125 |
| Share of the core for all those | 75 to 115% | 28 to 48% |

The requests themselves take about 40 µs each, or 100,000 cycles, on a large machine, and up to 100 µs on these. So 4,000 a second need 44 to 88%
of the core, and 8,000 can fit under the throttle only on the faster hosts. Nearly all the packets are fixed by the number of links and the window, and none by the rate.

## What each step gained

A lab of 30 one-thread stores with a router in each site, on a shared machine that was always busy enough to open the windows. Means for a store, from `ss -ti`
and `/proc`, one run each. The lab's proxy adds acknowledgements of its own, and other changes landed meanwhile, so small differences mean nothing.

| | Idle: packets/s | CPU | At 500 requests/s: packets/s | CPU | Sleeps/s |
|---|---|---|---|---|---|
| Before | 998 | 6.1% | 3,142 | 16.6% | 3,016 |
| The round follows the window, and each kind of message has its gap | 855 | 5.3% | 2,561 | 13.9% | 2,530 |
| Empty copies do not pulse, and the rest pulse together (and built without cgo) | 915 | 4.2% | 2,691 | 12.0% | 2,176 |
| A sync every other round, fewer idle probes, transfers in step | 665 | 3.1% | 2,459 | 9.5% | 1,995 |
| Replies carry TCP's acknowledgement | 646 | 3.0% | 2,738 | 9.2% | 1,844 |

At so low a rate a link seldom has two messages in a round, so this shows the least of the gain. On the one-core machines, after the first two steps, a store at
1,875 requests/s was 51% busy with 2,300 packets/s. Later ones were 70% busy at 3,000 and 76% at 6,000, with ten routers' links each.

**The price.** `bench --stores 3 --rate 4000` with one thread a store, twice each:

| | Stores, µs a request | Read above the floor, p50 / p99 | Write | Outage |
|---|---|---|---|---|
| Window shut | 589, 527 | 3 / 6 and 11 ms | 7 and 10 / 18 and 25 ms | 0.53, 0.57 s |
| Window open | 403, 351 | 7 / 13 ms | 31 / 50 ms | 0.53, 0.52 s |

A transfer stays pending for 0.31 s on average: 440 were, at 1,400 a second. Its sender now waits 300 ms longer before it tries again.

**Bare acknowledgements.** We had assumed that TCP's delayed acknowledgement rides on any reply within 40 ms. But once two small segments have come, Linux
acknowledges as soon as a read empties the socket. A store reads every 8 ms what a router writes every 4, so that was every round on every busy link. The pump now
reads with `MSG_PEEK`, and drops the bytes after its replies have gone. In a test, 500 replies came with 501 bare acknowledgements before and 2 after. In the lab they fell
from 0.31 to 0.18 for each packet received.

**Go's monitor thread** polls every 70 µs after any ordinary system call, such as a sync, for as long as the process works. On one core it interrupts that work each time.
A store pinned to one core, at 2,000 requests/s, used 23.6% of it, then 19.7% under `SCHED_BATCH`, then 22.7% without again. Timer slack would do the same, but
can be given to that thread only with a privilege or by starting the program twice.

**Flushes and compactions** hold a single thread for 10 ms at a time each, and Go looks at the sockets only in between. A loop that slept for 8 ms, beside goroutines that wrote tables:

| Writers | Late by, p50 / p99 | If they rest 4 ms after every 2 |
|---|---|---|
| 2 | 32 / 55 ms | 0.1 / 2.6 ms |
| 6 | 92 / 126 ms | 0.1 / 2.9 ms |

They then write about a quarter as fast. Short runs never flush, so only reasoning found this. Sorting a buffer and loading accounts do not rest.

## Transfers

Every store has transfers for every other, so a fixed gap of 150 ms made packets grow with the cluster. No slice showed it. At 65 stores they were a third of a store's packets.
The gap is now a round for each store, up to a limit. At full size, each for 15 s:

| | Packets/s | Median host: busy, longest pause |
|---|---|---|
| 150 ms | 3,250 | 58%, 14 ms; 57%, 11 ms |
| 450 ms | 2,350 | 48%, 3 ms |
| That, the log every 20 ms and the spares' every 200 | about 2,250 | 45 to 49% |

The last was not kept: it adds 4 ms to a write. Nor was 450 ms. We had taken settling for work that nobody waits for, until a tester pointed out that the API promises it within a second,
and a returned transfer waits twice. The limit is 250 ms, which by the two rows above keeps three fifths of the gain. A transfer that queues behind an unanswered batch between the same two cells can still take longer.
The wait has since been cut to 50 ms, and the grid below built: see [streaming transfers](streaming-transfers.md).

## A failover does not wait

A record that names the store ends the loop's sleep. The rounds are then 1 ms apart, and that cell's messages and syncs do not gather. At first every sync was prompt and
the hurry lasted 500 ms after each record, so a failback kept the stores 77 to 92% busy. Now the other cells keep their pace, and the hurry ends with the move.

## Not built

- Relaying transfers through a grid of stores would leave 13 links of 49. At the same total delay each hop could gather for only half as long, so it would save
  about a third of those packets, and add a relay that can fail.
- Gathering in the replica, to make fewer messages. A message costs a few microseconds and a packet fifty, and the simulator would have had to model the window.
- An extra round when a sync ends would take about 6 ms off a write, for half as many rounds again.
- Tuning the requests' own code. Its profile is flat: history pages 6% of the process, applying 6%, allocation 5%, and the collector under 2%.
