# A plan for 400 million users

**Problem.** The harder target is a million requests a second for 400 million users, on 500 cores. No plan had its machines, and the report could not say whether its aims were met.

## The machines

On [the lean cluster](lean-cluster.md) that rate filled 60 cores of stores in a site's loss, and left 100 of gateways 41% busy. A packet there costs tens of microseconds, and their number follows the pairs of machines, not the rate. So machines should be few and large.

| Stores | For | Against |
|---|---|---|
| **25 of eight cores** | Over three times the cores that filled. A fifth is exactly one a site. 8.7 GB each after seeding | Leaves 80 of the 500 cores unused |
| 35 of eight | Uses them all | Twice the pairs, and no fifth keeps a machine's load |
| 50 of six | Has a fifth | Four times the pairs, and five homes or six is 17% uneven |

Only the first was tried. There are 25 gateways of eight cores, so a store hears from no more senders than [routers](routers.md) would leave, and there are none. Twenty load hosts send 50,000 a second each, which leaves a loop room for part of a storm.
With `balance` each now has two gateways of a site. It would have had one, and so no choice.

The fifth keeps each machine's requests and data. It is lighter in packets, with 4 partners in place of 20, and its cells are a fifth of the size. It is heavier in probes, which stay at 12,800 writes a second.

Seeding one store of the whole took 58 s on eight threads of a busy machine. It listed all 400 million users, in 1.6 GB, and now keeps only those of its own cells.
An archive's first snapshot is a third of the stores' data: 15 GB for the fifth, and 72 for the whole, which no one machine's disk holds.

## What the report counts

- **A request belongs to the site of its first attempt.** One that began at a frozen site waits for its caller's own time-out, and those set the old p99 of 1.1 s. In a rehearsal the loss's p99 was 1,035 ms for all, and 19 and 51 for survivors' reads and writes.
- **An outage's seconds are left out whole,** by when answers came, since its length is known only once all hosts' figures are merged. A long outage thus hides its own latencies, but misses its own aim.
- **Each part must meet the p99 by itself.** Over the whole run, 100 calm seconds would hide a bad loss.
- **"Answered" is judged at the first attempt,** which is stricter than the aim. The line also counts those never answered.

## One decision to start

Each host once held the start against its own clock. Load hosts refused one that had just passed, while a site's hosts kept their timers, and froze it in the next run.
Having every host refuse is not enough, as the command reaches them seconds apart, and a host that lost its power must join late. So the first load host calls the roll, and publishes one decision that all obey.

## What grows with the stores

Idle labs with a router a site, on five crowded cores, one run each. Figures are the median process's.

| Stores | A member: connections, segments/s | A store's | A router's |
|---|---|---|---|
| 5 | 29, 840 | 28, 644 | 9, 68 |
| 25 | 71, 1,313 | 51, 653 | 28, 68 |
| 100 | 229, 1,337 | 125, 342 | 103, 106 |

Connections grow, and idle packets do not. With 1,000 transfers a second in all, each of 5 stores had 2,967 segments a second, and each of 25 had 1,801. A hundred were too many for those cores under load, and a lab has at most 160, so **200 partners were not run.**
With 200 stores the leader's decisions take 2 to 3% of a core, and the longest 4 ms, or 32 during repair (`BenchmarkLargeCluster`).
