# A loop for each core

**Problem.** On the lean cluster, stores refused work at 1.9 of four cores. They had workers for half their cores, one goroutine read and decoded everything, and every message took a connection's lock and four shared counters.

**Method.** `internal/tools/capacity` speaks to five real stores as gateways do, with the reference mix, 500,000 accounts and every answer checked. `-cores N` fills one store, in a closed loop. `-all` loads every cell, and counts all five.
Unless it says otherwise, a figure is from a quiet 32-core AMD EPYC, in three runs of 4 s that alternated between old and new. No flush falls in so short a run.

## Options

| Design | Verdict |
|---|---|
| Each loop owns some connections and cells, and goes round alone | Not built. A connection carries all cells, so a message would wait for two loops' rounds, and each loop would write its own packets |
| All loops read, then all take turns, then all write | Not built. At each barrier all would wait for the hottest cell |
| **A round is a list of jobs, and any loop takes the next** | Chosen, in 6329d0eb. A light round is one loop's, with one packet for each peer. A full store has no barrier |

A worker still owns its cells, and has one turn at a time. It counts into its own tally, and encodes into its loop's buffer. What loops share is locked for each job or batch. The log's lock is the most often taken: once for each cell that appends in a turn.

| Cores | Before (37e7fe08), requests/s | Cores used | After, with the changes below | Cores used | Over one core |
|---|---|---|---|---|---|
| 1 | 96,000; 124,000; 124,000 | 0.9 | 127,000; 137,000; 137,000 | 0.9 | |
| 4 | 203,000; 253,000; 288,000 | 2.3 | 530,000; 575,000; 575,000 | 3.8 | 4.2 |
| 8 | 383,000; 426,000; 450,000 | 4.3 | 818,000; 891,000; 905,000 | 6.9 | 6.4 to 6.6 |

Four cores give over four times since the requests in flight grow with the cores, and so do the batches. On eight, the old store refused over 30,000 requests in two of the runs, and the new one none.

**Workers for each core.** With one, eight cores served 755,000 to 835,000 on 6.3, since cells do not divide evenly. Three served 8% more. But at 130,000/s over five stores, three cost 26.2 to 29.8 µs a request, and one 24.6 to 27.2.
We kept three, so that a store does not refuse with idle cores. Giving light turns together, on the loop that last had them, won back about 2% on a busy machine. Two hot cells can still share a worker, and so a core.

## The length of a round

At 130,000/s over five stores, the old ones took 36.4 to 40.9 µs a request. Four such clusters shared the machine.

| Round | µs a request | Balances, median and p99 in ms | Writes |
|---|---|---|---|
| 2 ms | 29.1 to 29.7 | 2.9; 10 to 11 | 13; 26 to 27 |
| **4 ms** | 26.2 to 29.8 | 5.0; 11 to 15 | 21; 32 to 47 |
| 8 ms | 21.1 to 23.0 | 8.4; 16 to 17 | 36; 48 to 50 |

A write waits for five rounds, two of them after a sync. We tried waiting for the sync within a round that has the time. Where a sync takes under a millisecond, a write's median fell from about 21 ms to 14, in one run. On the EPYC's slower disk it changed nothing, so it was left out.

## In a whole lab

`cellgate bench`, alternately with 37f6551, three runs each. The new side is 69f25e41, which also has checksums, digests and segments. The 32 cores' host was busy with others, so their latencies say little.

| Stores' µs a request | 37f6551 | a15cecbc, before the loops | 69f25e41 |
|---|---|---|---|
| 130,000/s on 32 cores, ten stores of three threads | 55 to 61 | | 39 to 44; with rounds of 3 ms, 46 to 48 |
| 25,000/s on six cores of a busy Xeon, five stores of two threads | 39 to 44 | 49 to 53 | 49 to 52 |

**Small stores gained nothing,** since they already had long rounds, and they cost a fifth more than in 37f6551. Their old pacing in the new loops saved nothing (49 to 54), and added 5 ms or more to a write. One worker a core gave 45 to 50.
There, p99 above the floor was 14 to 15 ms for reads, with the gateways' longer turns too, and 55 to 129 for writes on a shared disk. 37f6551 had 11 to 17, and 36 to 59.

Over HTTP/2 on the 32 cores, in one run each, a cut at 400,000/s failed no request, with an outage of 0.85 s. At 500,000/s it failed 368,000. At 600,000/s the lab kept up until the cut, with stores at 18 µs, and then failed two million.

## Where the rest goes

The profile is flat: no function has over 6%. On a busy 2.1 GHz Xeon, a pointer chase through 4,000 lines took 9 ns a step when warm, 50 after a sleep of 4 ms, and 155 after one of 20.
At 130,000/s a cell gets two requests in a round, so nearly all that a request touches is cold. The same code takes 11 µs, over all three copies, when 51 cells share 900,000/s.

These changes together saved 12% on that Xeon, at 100,000/s: 29.1 and 30.8 µs became 25.5 and 27.0. Each one's own gain is read from the profiles, as a share of the store's CPU.

| Change | Before | After |
|---|---|---|
| A flat index of checksums in place of a Go map, when applying | 2.8% | 1.5% |
| Reads of rows in memory, with that index, and fetched for 32 messages at once | about 9% | about 4%, and 3% for the fetching |
| No search of the database for a key past its table's last, as each new outbox message is | 2.8% | none |
| A path for numbers of one byte in the codec and in `Changes.Cut`; pages copied undecoded | too spread out to part | |

**The target was a third of the old cost, and this is 70%.** What is left is mostly paid for each entry, and a transfer makes three on each of three copies, nearly always alone in its batch. Pages take 6% in Pebble's iterators, and allocation 6%.
Asking for huge pages for the program's text gained nothing that we could measure.

## Misses

A read of a file first asks the page cache, and fails if it would wait. The request is parked, a reader fetches the bytes, and the request passes the fence again.
A write cannot be given up half-way, so its machine reads the likely rows first. At first that never ran for the wallet, whose wrapper for timers hid the interface. A profile showed it, and no test had.

A store of two cores had 403 MiB of data and 64 for its cache. Its segments were dropped from the page cache three times a second, in place of a real memory limit, and a cgroup allowed it 500 reads a second. One run each, at 10,000/s:

| | Served/s | Balances, p99 | Writes, p99 | Pages |
|---|---|---|---|---|
| Waiting for the disk | 5,783 | 1,792 ms | 2,708 ms | p99 1,860 ms |
| Parking | 9,704 | 15 ms | 30 ms | 31% refused; p99 382 ms |

A turn still waits for the disk to install or erase a state, to read old entries of the log, and for a row that a write's machine did not name. That holds up its worker, and the other loops take over the rest within about 15 ms.
