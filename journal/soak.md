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
