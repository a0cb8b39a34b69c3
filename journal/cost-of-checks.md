# What the new checks cost on a large machine

**Problem.** Since c6eda86 the request path has gained the standby's check, a check of the log's name at each sync, admission's queues and credit, and the application interface.
Those that were measured were measured alone, on a busy machine, and each looked like noise. Together, on an idle one, they do not. [The earlier results](results-one-machine.md#after-the-first-release-before-the-tuning)
have the final figures.

A first comparison, of 03cd886 at 150,000 requests/s, gave 79, 112 and 92 µs a request against 76, 63 and 92. The vCPUs waited for the host for 200 to 1,300 s in those runs, so they show little.

## Before and after

Three alternating runs, with 8 s of steady load and then a cut. All passed the check, and no request failed at a surviving site.

| Requests/s | Commit | CPU per request, µs | Gateways | Stores | Write p99 above the floor, ms | Outage, s |
|---|---|---|---|---|---|---|
| 75,000 | c6eda86 | 95, 88, 82 | 41, 40, 36 | 48, 42, 41 | 13.8, 11.6, 11.3 | 0.49, 0.48, 0.48 |
| | cb199d6, before the changes below | 101, 98, 98 | 44, 42, 43 | 51, 50, 49 | 13.9, 13.2, 13.5 | 0.54*, 0.58*, 0.48 |
| 150,000 | c6eda86 | 70, 64, 69 | 34, 33, 36 | 33, 28, 30 | 19.7, 15.4, 17.2 | 0.59*, 0.49*, 0.56* |
| | With them, and a seeded hash | 81, 84, 92 | 41, 43, 46 | 36, 38, 43 | 18.4, 19.7, 22.0 | 0.46*, 0.48*, 0.47* |

\* The controller's leader was in the cut site. The first pair cut site c. The second cut the leader's site, which was c or b for one commit and a for the other, so its outages cannot be compared.
That is why the final runs cut site e.

In the final runs at 150,000 requests/s the controller's CPU rose by 20%, the generator's by 16% and the proxies' by 8%; at 15,000 they rose by 1 to 5%. So part of the 26% may be
busier cores slowing each other, and part may be the newer generator. One generator was not run against both commits. The later sitting's 73 to 78 µs also shows how much sittings differ.

## Where it went

Profiles of both commits side by side on a busy machine, at 30,000 requests/s for 18 s. The five stores used 33.3 s in c6eda86 and 39.4 s after it.

| In the stores | Seconds more | |
|---|---|---|
| The standby's check | 1.7 | Nearly all is waiting for memory, in its map of unapplied changes and in the state |
| Removing applied changes from those maps | 0.5 | 1.0 with the home's |
| Checking the log's name after each sync | 1.1 | 0.4 was formatting the path. It comes before every write's answer |
| Admission's queue and granter | 1.0 | |
| Listing each state's files every second | 0.6 | The same at any rate |
| Peeking at sockets | 0.4 | |

One gateway at 30,000 requests/s for 13 s used 11.1 s and 12.3 s. Its largest new item, finding a reply's place in the window, is about 1%. Digests and the application interface did not stand out in either role.

## What changed

- **A ring in place of the map** (`pending.go`). Unapplied changes leave in the order that they came, so a ring with a chained index drops them with no lookup and copies no key. A seeded hash was the first choice, but the
  protocol's packages may use no randomness. With xxhash, a caller who makes keys collide costs each lookup one pass over that cell's unapplied changes.
- **A segment keeps its path.** The `stat` stays: without it a write can be acknowledged into a deleted file.

The profile puts the two at up to 4% of a store's CPU. Neither was timed alone, and the gain is smaller than the spread between runs. They do not close the gap.

Not built: arrays for admission's maps and a quicker search of the window, at about 1% each. The rest is the checks themselves, which stay. The gap was [closed elsewhere](cost-of-waiting.md).

## With no CPU to spare

The whole lab and its generator on four cores of a busy machine: 200,000 users, 30,000 requests/s, 8 s steady, then site e cut for at least 3 s. The probes and the cut's retries then need more CPU than there is, and the generator
is itself late. A cut is held until the cells have reopened, so a slow run also counts failures for longer.

| Commit | Steady write p99 above the floor, ms | Outage, s | Longest gap in a cell's writes, s | Failed at surviving sites |
|---|---|---|---|---|
| c6eda86 | 1,110, 149, 392 | 6.0, 0.8, 5.7 | 1.6, 1.2, 1.4 | 14,130, 2,345, 9,314 |
| d0acff4 | 125, 271, 873 | 8.7, 17.6, 12.6 | 4.0, 1.2, 2.9 | 164,463, 451,689, 552,635 |

All passed the check. Nearly all the failures are `overloaded`.

**One cause was the stores' admission limit, [since redesigned](patience.md).** The case was run again with every node's metrics read each second. On four cores that had time to spare, neither commit failed a request
(outage 0.54 s for 19b4a8d, 0.96 s for c6eda86). On three, the cores were never idle under the probes. Each row is one run, on a machine whose other load varied. Rates are over 2 s, for sites a to d,
which are offered 24,000 requests/s, and 34,000 with the probes.

| Three cores | Served by the stores under the probes, a second | Outage, s | Failed at surviving sites |
|---|---|---|---|
| c6eda86 | 17,000 to 28,000 | 6.3 | 36,747 |
| 19b4a8d | 9,000 to 17,000 | 20.6 | 563,451 |
| 19b4a8d again | 5,000 to 15,000, after 24,000 at the start | The run ended before its cut: the Go client's accounts could not be opened | |
| 19b4a8d, changed so that no limit ever begins | 16,000 to 36,000 | 7.7 | 30,016 |

- **The refusal is the gateway queue's.** `cellgate_gateway_shed_total` accounts for the 429s, at up to 17,000 a second. The gateways' size limits refused none, and the stores two a second at most.
  The gateways mostly held under a second's worth of requests, which points to the 100 ms rule and not to timeouts.
- **The queue stands because the stores grant too little.** Nearly every cell was throttled throughout, in both runs from before the cut. So the cut is not needed; it only adds load.
- **Goodput falls well below what the cores can serve,** to between a quarter and two thirds. The stores and the gateways each went on using about 0.75 of a core.

The likely loop, which was not measured: the limit assumes that sending less gives a store time back. Here the time goes to the gateways and the generator, for refusals, retries and new connections on the same cores.
So the store is still late, takes that for a queue, and cuts again.

Removing the limit is no fix, since [a full store needs it](admission.md). A fix must change the law, for instance by undoing cuts that lower what is served without shortening the wait, as it already does for a delay
on the way in. That needs a case in the model in which senders and stores share a core.

Two earlier runs of this case, which cut the leader's site, failed `money_conserved` and `transfer_once` with the signs of [a request that outlasts its caller](stale-requests.md). They came before that fix, and the three above after it.
