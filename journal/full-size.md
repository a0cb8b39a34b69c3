# What only the full size showed

Full size is 150,000 requests/s over HTTPS, 2,000 gateways, 40 million users and 400 million entries, on one-core machines.
A fifth of it passed on 65 machines long before the whole did. This entry is about the difference. Each row is one run.

## On 200 machines (11253c7)

The aim was 200 machines, so we tried that first. It was over capacity: about 4% of requests were refused with nothing wrong, and cells had gaps
of 4 to 6 s in a freeze. Four steady runs on those machines then varied two things. `--balance` sends a caller to a less busy gateway, as a balancer would.

| Windows | `--balance` | Failed | Reads above the floor: p50, p99 ms | Median host busy: store, router, gateways |
|---|---|---|---|---|
| as designed | no | 623,665 | 152, 6,649 | 85, 88, 95% |
| doubled | no | 272,283 | 92, 4,733 | 73, 75, 91% |
| as designed | yes | 9,478 | 81, 1,005 | 82, 87, 89% |
| doubled | yes | 154 | 73, 603 | 74, 79, 88% |

One site alone had shown [no gain from longer windows](routers.md#choices-measured), because its machines were not full. On a full one a window costs less than
the wait for the core. So windows now double between 65 and 85% busy (4ca78d4), which goes past the design's budget of 25 ms on purpose.

## On 290 machines (4ca78d4)

With 40 stores, 35 routers and 210 gateways' hosts, the check passed on 39.4 million attempts, and nearly every other aim was missed.
Cells opened 0.3 to 0.6 s after a fault, but the slowest write then waited 16.7 s. There were three causes, and no lab had shown any.

1. **Equal machines are not equal.** In every cluster a few hosts lose 20 to 50% of their core to others, even when lightly loaded. A slice has one such host or none.
   The full size always has several, and the slowest cell and the p99 are theirs.
2. **The planner ran away.** It took a full store's cost per request for its speed. A store that was given more batched better, looked faster, and was given more.
   Stores ended with 1 to 12 homes each. It now [bounds a capacity, and moves nothing onto a full store](planner.md) (d079416).
3. **Admission took a quota's pauses for a queue,** and refused callers at a store with room to spare. Its target now [grows with the node's own pauses](admission.md) (0797357).

We also guessed the shape wrong. At a fifth, a store served 6,000 a second and so 40 seemed ample. But a store's packets grow with its partners, and there
it had at most eight. The next run moved machines from gateways to stores.

## The rehearsal (fefb368)

A fifth on 70 machines: 15 stores, 10 routers and 40 gateways' hosts. It passed untouched, on 7.1 million attempts.

| Step | Outage | Failed at surviving sites |
|---|---|---|
| The leader's site frozen, with a storm | 0.83 s | 0 |
| A cut, and the leader killed | 1.01 s | 0 |
| A power loss | 0.82 s | 0 |
| Their returns, and a tenth of the routers killed | | 0 |

Probes left every 500 ms, so those outages are coarse. While one store's host lost 37% of its core, 34 cells were moved as `store_slow`,
and as many moved back within a minute. No request failed, but the moves were wasted.

## On 300 machines (d0acff4 and 4ce4a79)

[The results](results-many-machines.md#with-two-levels-of-routers) have both runs. The planner's bounds, the new admission target and 25 more stores came together, so we cannot say what each gave by itself.
Against the 290 machines, steady refusals fell from 4,377 in 35 s to none in 300 s, and the freeze's outage from 16.7 s to under 1 s.

The two runs differ by the pooling of blame by site, by 24 million more writes, and by where the first had left the cells. We did not separate these.
The second had 29 stores over 90% busy at some time in its steady peak, and the first had 11. What they leave open:

- **Moving cells off a slow store makes more work for its neighbours.** Its cells have no third copy while a site is away, so each takes a new standby and a snapshot, on stores that carry a quarter more.
  That was the first run's 68 s of lag: four cells left `c-store-4` 17 s into the cut. In the second, the lag began within 2 s of the cut and outlasted the run.
  The pace gives way to callers down to 1 MiB/s, so a full store may never get ahead. [Those snapshots were not needed](copying.md#snapshots-that-were-not-needed).
- **The sites' routers set the median.** Reads were 24 ms above the floor at a fifth and 45 ms here, with the same load on each gateways' host. A router there heard from 8 hosts, and here from 38.
  It was 80% busy, of which its own process was 13. The [third level](routers.md#what-we-did-not-build) is meant for this.
- **The planner never quite rests.** It made 26 and 56 moves in five steady minutes, since a host's speed changes with its neighbours' work. None failed a request. It now [waits for a change to last](planner.md#speeds-that-wander).
- **The checker's outage needs the fault's instant.** A power loss is made from outside, some seconds after its step begins, so its 0.4 s means nothing. Read the gap.

## On 300 machines, with three levels (ccaed39)

[The results](results-to-37f6551.md#the-full-size-run) have this run. All three of the causes above had been misread. The "slow" stores were [stopped by their own packets](pauses.md), the long fills came from
[choosing an empty standby](copying.md) over a slow one, and the refusals from [a limit that shrinking could not help](patience.md). No cell was moved for slowness this time, and the planner made 8 moves in five minutes.
A rehearsal at a fifth (2bd082b) passed untouched: outages of 0.72, 1.03 and 0.72 s, no failure at surviving sites, and no write over 0.49 s in a return.

What only this size still shows:

- **A return fills the survivors.** Up to 14 stores passed 90% busy in one, more than in the loss itself. We did not profile it; catching up the returning copies is the likely cost.
- **Five minutes have a worse p99 than fifteen seconds:** 117 ms against 78 to 92. Stores flush and compact, and more hosts have a bad minute. We did not separate the two.
- **The last gateway's route came 240 ms later after the first return,** and stayed so. That is the time until every gateway's word is in, so one slow host is enough. It was not traced.

## What would limit 500,000 on 1,000 machines

With two levels, the same 300 machines served 282,000 of 300,000 requests/s, with an outage of 13.8 s. With three, 525 machines served all of it, and were as busy as the 300 at half the rate:
stores 58%, routers 60% and gateways' hosts 46%.

500,000 would take about 600 gateways' hosts, 165 stores and 140 routers. Two costs grow with that. Transfers' packets are no longer bounded once the gap has reached 250 ms: a store's segments rose from 10,700 at 65 stores to 12,900 at 100,
and would pass the [budget](pauses.md) at about 150. And a router's links grow with the root of the size, from 18 to about 24, where it is full at 20. Relaying transfers through a grid of stores is the next thing to build. That is inference, and was not run.
