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

## What made answers late

| Cause | How it showed | What was done |
|---|---|---|
| The client's hedges fed an overload | Once every call took 0.6 s, each was sent three times. Attempts were 3.0 and 2.9 for each request in the first two runs | **A budget:** a tenth of calls may be hedged. With the next fix but one, 1.9 attempts for each. The cluster still collapsed |
| The same, when all gateways fell silent | Hedges from a silent gateway were free, and one gateway got 45,000 in a second | Only a call's first is free |
| The client left HTTP/2 for good | Without TLS, one failed call or check sent it back to a connection for each call. A gateway had 8,228 files open | It changes protocol only if the host answers in the other |
| The client's CPU | 185 µs a request, of which 16% was `httptrace` joining hooks by reflection | They are joined by hand |
| A restart counted as a gap in a store's beats | A store was down for 1.5 s, and crashed again 10 s later. Members then waited 3 s for it, and 105 requests were late | A new boot id begins no gap |
| Syncs of 0.8 to 1 s | The store's stall hovers under the 2 s that fails it over. Writes take 1.7 to 2.2 s for 3 to 5 s, and those that the failover then catches take 3 s: 570 to 830 late, in two such faults of three | **Open** |
| A backlog on the shared core | After 7.5 s of such syncs, the median stays at 2.5 to 5 s, and 3,000 of 7,000 requests a second are served. Stores are taken for dead by turns | **Open.** It is the [storm that sustains itself](bugs/storm-sustains-itself.md#still-open) |

The client's fixes were not measured apart. The 2 s cannot simply be lowered: a busy worker also reports a stall of up to 1 s, and a runaway call must not move its cell before the watchdog has acted. A beat would have to tell a sync's stall from a worker's, and the former could then fail a store over from about 0.7 s.

## The runs

[Results](../docs/results.md#the-soak) has the three with a fixed seed that ran to their end. The aim was missed. b12e7723's nodes were called by the client of abd9791d. A share after a collapse mostly says how soon that came, so those runs do not rank the two programs.

| Further runs | Outcome |
|---|---|
| 200 s at 7,000, all four cores shared, a fault every 10 s | 99.992%: the second crash above, before its fix |
| 6 minutes at 7,000, two cores for the nodes, the seed 7 | 99.83%. Three of the four faults that made answers late overlapped a rollout's restart or slowed a disk |
| The hour, at 7,000 with two cores for the nodes | Given up after 21 minutes. The host was full, and took up to 27% of a core's time. The callers' two cores fell behind within 100 s, and stayed full while the stores were idle. Its 10.7 million attempts passed the check |

The run at 3,500 took its place. In 66 faults, only the two with syncs of about 1 s made any answer late: 562 of 4.7 million. It then collapsed 7 s after a member's pause of 1.4 s, during the rollout, which had just stopped because a member "had gone down 2 times". The soak's own commands then took many seconds too. The cause was not found, and the host's other work is not ruled out.

**What to do next, in order:**

1. **The client must shed its own backlog.** With 200,000 calls in flight on full cores, nearly every attempt times out, and retries after a time-out have no budget. No collapse ended, once it had come so far.
2. Fail a store over for its syncs, as above.
3. Stores' open files rose with their tables and segments. Those are a cache of 8,192 by default, so they should level off, but no run was long enough to show it. Stores' memory rose from 335 to 411 MiB, and logs were level.
4. Run the hour on a quiet machine, with a core for each store, and a capacity that is measured over minutes.

## The tool

- **It sends through the real client,** and is its transport, so each attempt is recorded. Copying the client's retries into the fast generator would have been cheaper, and would have hidden four of the causes above.
- **The checker took a write's attempts never to overlap.** A hedge can be applied before the attempt that it follows. Of overlapping attempts, either may now be the one that is not marked as a replay, but never both.
- **One run seemed to lose three transfers.** The check had begun while credits were still queued, and passed when it was repeated on the same lab. The soak now waits for them.
- **With all cores shared, the client starves first,** since Linux weighs it as one of 21 sessions. Its answers were 1.5 s late while no gateway logged a slow request. So the nodes get cores of their own.
