# An hour of ordinary faults

**The problem.** Drills hold each fault to 30 s, under a light load, and begin with a cluster that is whole. Nothing showed what callers meet over a long time of small faults.
The aim: 99.999% of requests answered within 2 s, every answer right, and memory, files and logs level.

## The definition

It was fixed before any fault was run, and is what `cellgate soak` does by default, apart from the cores and the rate.

- **The lab** has five sites, each with a store, a gateway and a member, and 100,000 accounts. All 15 nodes share one core. The callers and the proxies have three others.
- **The capacity** is the highest rate, in steps of 2,000, that this carries with no fault and no late answer: 14,000 a second, at which 3.7% took over 0.5 s. At 16,000 it collapsed. So the rate is **7,000**.
- **Requests** are the reference mix, from one Go client that lists all five gateways, the struck ones too. They fall due at random times, and are timed from then. One that the client gives up is late.
- **Faults** start every 20 s, whether or not the cluster has recovered, and go on during the rollout. The five kinds are equally likely. Times are drawn evenly on a logarithmic scale.

| Kind | Strikes | Lasts |
|---|---|---|
| Crash | a store (1/2), a member, a gateway or a whole site | 1 to 10 s |
| Pause | the same | 0.2 to 10 s |
| Slow disk: 20 ms to 1 s more for each sync | a store (3/4) or a member | 1 to 10 s |
| Cut | a whole site, a link both ways, or one way | 1 to 10 s |
| Restart | a store (1/2), a member or a gateway | until it has exited and started |

- **Level** means that the last quarter uses at most 1.25 times the second, plus 8 MiB or 8 files. Each figure is the quarter's median of a role's largest node.

**Why one core.** The Go client costs about 130 µs a request, so it cannot offer half of what two cores carry, and an hour of that would not fit the disk. With all four cores shared, the capacity would have been the client's, and the nodes nearly idle.
One core is harsher than real machines: nodes fill it with smaller batches even at this rate, and a store that restarts gets a tenth of it.

**That capacity was too high.** It was measured in 20 s, in which no store flushes and no cell moves. While cells fail back, members take 25 to 35% of the core in place of 12, and p99 is 0.5 to 1.1 s at 7,000 with no fault in force. The definition was not changed. Runs with more cores are named as such, and do not meet the aim.

## The hour's definition

This was written before the hour began. All is as above, but for these:

- **Cores.** All 15 nodes share two vCPUs. The callers and the proxies have seven others. Other tests use the rest of the machine, and the same disk.
- **The capacity** is the highest rate, in steps of 5,000, that `cellgate bench --cut none --http2 --users 100000` carries on those two with no failed request for at least two minutes. That is **25,000** a second, for three minutes on a new lab. On a lab that had taken 4 million requests, 35,000 and then 30,000 failed within two, though 40,000 had passed for 30 s.
- **The rate** is half of that, **12,500,** and **the seed** is 1, as before. The run is made once, whatever it shows.

```sh
taskset -c 25-31 cellgate soak --cores 23,24 --rate 12500 --seed 1 --json
```

## What made answers late

| Cause | How it showed | What was done |
|---|---|---|
| The client's hedges fed an overload | Once every call took 0.6 s, each was sent three times. Attempts were 3.0 and 2.9 for each request in the first two runs | **A budget:** a tenth of calls may be hedged. With the next fix but one, 1.9 attempts for each. The cluster still collapsed |
| The same, when all gateways fell silent | Hedges from a silent gateway were free, and one gateway got 45,000 in a second | Only a call's first is free |
| The client left HTTP/2 for good | Without TLS, one failed call or check sent it back to a connection for each call. A gateway had 8,228 files open | It changes protocol only if the host answers in the other |
| The client's CPU | 185 µs a request, of which 16% was `httptrace` joining hooks by reflection | They are joined by hand |
| A restart counted as a gap in a store's beats | A store was down for 1.5 s, and crashed again 10 s later. Members then waited 3 s for it, and 105 requests were late | A new boot id begins no gap |
| Syncs of 0.8 to 1 s | The store's stall hovered under the 2 s that failed it over. Writes took 1.7 to 2.2 s for 3 to 5 s: 570 to 830 late, in two such faults of three | [Partly cured](#slow-syncs) |
| A link was cut as a failback began | The move waited 2 s for `no_progress`, and 28 requests were late | It is given up once members have seen the cut. In the controller's test the cell reopens within 1.2 s |
| The client's own backlog | With 200,000 calls in flight on full cores, nearly every attempt timed out. No collapse ended | [A bound on calls in flight](#the-clients-backlog) |
| A backlog on the nodes' shared cores | Gateways refuse requests, and stores lose connections to each other | **Open,** and most of [the hour's](#the-hour). It is like the [storm that sustains itself](bugs/storm-sustains-itself.md#still-open) |

The client's first four fixes were not measured apart.

### Slow syncs

The 2 s could not simply be lowered: a busy worker also reports a stall of up to 1 s, and a runaway call must not move its cell before the watchdog has acted.
So a beat now has `SyncStall`, and cells leave a store whose sync has waited 0.7 s. As before, that must be four times the median store's wait, and a sound pair must be at hand. Two beats in a row must bear it out, so a pause does not count. With b12e7723 at either end the field is zero or skipped, and the 2 s holds.

Three stores in turn had syncs of 450, 700 and 950 ms for 6 s, with the hour's cores and rate. Late answers fell from **21,790 to 1,791** of a million, in one run each. In the hour, four failovers were for a stall, and each was of a store with a slow disk.

It is not a whole cure. With syncs of 986 ms, 748 requests were late, by up to 1.1 s. The verdict came after about 1 s. Cells that only lost their standby reopened within 0.5 s, but those that lost their home took 0.9 to 1.4 s.
That fits the longest lease, which a home asks for when its round trips are long. The lab's slow disk may cause those: it is `strace`, which slows every system call of the store. On full cores, it got a store failed over with syncs of only 41 ms. Neither link was proved.

### The client's backlog

A client has 4,096 places a core for first attempts, which is about a second's work, and as many for retries. A call waits for one in order, at no cost. With one pool, the retries to a cell that is down would keep all other calls waiting. To serve the newest first would starve a program with a fixed number of callers.

The callers had one core, sent 3,000 a second, and were frozen for 45 s. The new client was on time again **40 s later,** and gave up 174 calls. The old one had not caught up by then, and never did: it left 283,627 unanswered. Other tests came to share the machine soon after the new one had recovered, which makes that last figure unfair.

### The rollout

A rollout had stopped because a member "had gone down 2 times". Late in one, nearly every node is on the new program, so any two faults at one node did that.
A node that has passed its own wave is now allowed one more, and one that went down with its site or link is not charged for being heard again later. The wave's own nodes, and so the canary, still stop it at two.

## The runs

Every run passed the check. Those that name a program have the seed 1. b12e7723's nodes were called by the client of abd9791d. A share after a collapse mostly says how soon that came, so those runs do not rank the programs.

| Program | Cores: nodes; callers | Rate | Minutes | Within 2 s |
|---|---|---|---|---|
| b12e7723, no rollout | 1; 3 | 7,000 | 10 | 48%. It collapsed after 5 |
| d8b5f657, no rollout | 1; 3 | 7,000 | 6 | 33%. It collapsed after 2 |
| With a fault every 10 s | 4, shared | 7,000 | 3 | 99.992%: the second crash above, before its fix |
| With the seed 7 | 2; 2 | 7,000 | 6 | 99.83% |
| A first try at the hour | 2; 2 | 7,000 | 21 | Given up. The host took up to 27% of a core, and the callers fell behind within 100 s |
| d8b5f657 | 2; 2 | 3,500 | 37 | 61%, and 99.988% until it collapsed after 22, for a cause that was not found |
| 068a7675 | 5; 4 | 10,000 | 6 | 99.990%. All 350 late were of syncs of 986 ms. The nodes' cores were 35% busy, and the run ended in the rollout's eighth wave |
| 75ef1356's changes, no rollout | 2; 7 | 12,500 | 3 | 99.966%: those syncs, and the cut during a failback |
| **bd7142fa, the hour** | 2; 7 | 12,500 | 60 | **95.389%** |
| bd7142fa, no rollout | 5; 4, neither to themselves | 10,000 | 3 | 18%. The whole test suite ran on the same cores, at a load of 200. The callers fell 40 s behind, and caught up after 110 s. Gateways logged only 72 requests as over 2 s. It was not repeated |

### The hour

Of 44,998,913 requests, 2,074,793 were late, where 449 may be. The client gave up 43,051. The slowest took 36 s. Every overload ended by itself, the longest after about 90 s, and the rollout made its 15 restarts in 1,527 s with no stop.

The tool blames only the first million late answers, which reach to the 39th minute. Of the first 113 faults, 55 made none late.

| What the first million met | Share |
|---|---|
| A backoff after `overloaded` | 45% |
| A wait in the client, for a place or for its cores | 30% |
| A slow answer from a cell that stayed in place | 17% |
| A cell that was moving | 6% |

The first three are overload. The nodes' cores were 90 to 99% busy throughout, as nodes fill them with smaller batches, and these came on top:

1. **Faults overlapped.** A store took 4 s to start, and up to 13, and failback moves four cells a second. So the next fault often found cells with no spare, and 313 snapshots were fetched. The worst stretch followed a rollout's restart of one store and a pause of another site. A third store was then taken for dead, which happened only once.
2. **Slow disks,** with all that `strace` adds: 158,000, mostly for delays of under 100 ms.
3. **The host,** which took 12% of the nodes' cores and 28% of the callers' in the half minute with 169,000 late. A member's restart of 0.4 s got the blame.

| The largest node's, by quarter | First | Second | Third | Last |
|---|---|---|---|---|
| Store's memory, MiB | 514 | 567 | 591 | 604 |
| Store's log, MiB | 136 | 137 | 136 | 137 |
| **Store's open files** | 2,158 | 3,628 | 4,926 | **5,173** |
| Member's memory, MiB | 61 | 62 | 63 | 64 |
| Gateway's memory, MiB | 76 | 72 | 79 | 82 |

Members' logs stayed under 1 MiB, and their open files and the gateways' were level. A store's are a cache of 8,192 tables and segments. They rose by only 5% in the last quarter, but miss the definition of level.

**What to do next, in order:**

1. Run the hour with a core for each site. The Go client takes 200 µs a request, so half of that capacity needs many cores for the callers.
2. Slow a disk without slowing the store's other calls, and see whether the long leases remain.
3. Let a rollout go on before every cell is back. One store's wave took 2 to 9 minutes under these faults.
4. Blame late answers beyond the first million.

## The tool

- **It sends through the real client,** and is its transport, so each attempt is recorded. Copying the client's retries into the fast generator would have been cheaper, and would have hidden four of the causes above.
- **The checker took a write's attempts never to overlap.** A hedge can be applied before the attempt that it follows. Of overlapping attempts, either may now be the one that is not marked as a replay, but never both.
- **One run seemed to lose three transfers.** The check had begun while credits were still queued, and passed when it was repeated on the same lab. The soak now waits for them.
- **With all cores shared, the client starves first,** since Linux weighs it as one of 21 sessions. Its answers were 1.5 s late while no gateway logged a slow request. So the nodes get cores of their own.
