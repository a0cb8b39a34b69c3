# Real machines

## The problem

The design is for 1,000 one-core machines, and the lab shares one kernel, one page cache and one clock among all its nodes. So it
cannot drop unsynced data, jump one node's clock, or charge a store for 2,000 real peers. [Scale](results-many-machines.md) has the first release's
results. This file has what the machines showed that the lab had not.

Machines were scarce. On 2027-01-05 the provider refused six requests, for 16 to 49, before it gave 6. Adding to those gave about 85%
of each request, and sometimes none.

## Packets, not requests

The first run had stores whose processes used 23% of a core on hosts that were 90% busy. Traffic goes through a tunnel on the node's own
core, and each packet costs about 100 µs there, a bare TCP acknowledgement too. The lab's loopback costs a tenth of that, and every
profile had been of our own process. We had tuned the wrong thing for such machines: with 35 stores and 2,000 gateways nothing batches, and
a request took about 11 packets.

That one fact explains the next three findings.

## A member cannot push to 400 gateways

With 40 million users, 35 stores and 2,000 gateways at 10,000 requests/s, the leader's site was frozen. One run each:

| | Members push (`77db78a`) | Stores push (`524ec6c`) |
|---|---|---|
| A member's host, busy: steady; in the failback | 58%; 96% | 35%; 50% |
| Cells isolated, after the freeze | 0.53 s | 0.30 s |
| Last cell decided `open` | 1.27 s | 0.62 s |
| Push to the last gateway's confirmation, median | 1,773 ms | 76 ms |

A push to one gateway is four packets, and a failover has three pushes. They queued in the tunnel ahead of Raft's own messages, where no
yielding inside our process could help. Stores hear of every record anyway, and each gateway already has a connection to each, so in a site
with more than two stores a gateway now subscribes to one of them. That adds no role and no connection. A site with one or two keeps the
member, since its stores would be the busier machines. Relays among the gateways were not built: gateways listen for no node.

The second column also has rarer beats in large sites, and [fewer packets between stores](wire-writes.md).

## A small overload became a collapse

The same cluster was offered 25,000 requests/s for 25 s. In the lab, overload had only ever meant shedding.

| Build | Served a second, after 10 s | Failed attempts | Cells isolated in those 15 s |
|---|---|---|---|
| `77db78a` | 1,980 | 701,111 | 170 `store_dead`, 33 `link_cut`, 150 `no_progress` |
| Questions rationed, stores push, fewer packets (`524ec6c`) | 24,232 | 51,181 | 8 `link_cut` |
| And a pace for the host's queue (`e431eb0`) | 24,407 | 5,831 | 1 `link_cut` |

The first run went on failing cells over for a minute after its load had ended, and no answer was wrong. Its course:

1. A store's host filled up. The queue was in the tunnel, so the store saw an empty inbox and set no pace for 8 to 15 s.
2. Each late answer made its gateway ask up to four stores for the route every 200 ms, and probe the home directly and through a third store.
3. Those packets filled the other stores, the gateways' hosts, and then the members. Beats came late, and healthy stores were failed over.

The design had warned that 2,000 small retry budgets add up to a storm. We had budgeted the retries and not the questions. Now a gateway
asks one store, at most twice a second plus once for each 32 requests, and its patience grows with the latency of all its answers. The
cost is up to half a second more of outage for a gateway whose push is blocked. [The store's side](scale-storm.md) reads the kernel's round trips.

The second build also needs fewer packets, so part of its gain is that 25,000/s was no longer as far over its capacity.

## Cells came back too soon

When a frozen site woke, 1,600 gateways dialled each of its stores, which kept them over 90% busy for 20 s. Failback began after 3 s. In
that minute 1,954 requests failed, and the median second's read p99 was 489 ms against 104. A store now says when gateways are crowding in,
and gets no cell by choice until that is over (`c64fb2b`).

We first thought to hold failback from any store that is setting a pace. But a move back also needs the cell's other stores to be willing,
so four overloaded sites would have kept the fifth idle for ever.

## Six stale reads that were not

Two runs ended with `reads_see_writes` broken six times: each a read of the version just before a write that another client had seen
acknowledged 55 to 73 ms earlier. The checker allows 50 ms between clocks. A UDP exchange, with round trips of about 1 ms, put the load hosts
89 ms apart. A review of the read path found no other explanation. With the clocks aligned and the allowance cut to 20 ms, the same load
passed, as has every run since. The trial now refuses to start on clocks that disagree.

The first version of that guard timed the TCP connect with the request, and so erred by half a round trip. The review caught it.

## The machines differ

One store's host was 99% busy where its neighbours were 55%, with the same cells and load, and was once declared dead for 0.1 s. Another
filled up for some seconds just before a cut, which made that cut's longest gap 3.8 s though its cells reopened in 0.4 s. Placement takes no
account of a store's speed, so the slowest machine sets the cluster's capacity. The first of those was left out of later runs.

## A starved store set a pace ten times too loose

In the second rehearsal one store's share of its core fell from 21% to 9% for half a minute. It served as few as 56 requests a second, refused up
to 4,100, and one of its cells took no write for 18 s. Its gaps of 0.13 to 0.43 s allowed 2,000 gateways 5,000 to 15,000 requests a second. The
cause seems to be that a refusal counted as half an answer toward capacity, and a starved process refuses in bursts.

| Most that refusals may add to capacity | The model's storm tests |
|---|---|
| As much as the answers, or 64 | fail: 56% of the time on answers, a second after a cut |
| 2 or 4 times the answers, or what keeps capacity level | fail: 74% and 83% |
| **8 times, or that** (`df9a715`) | pass |

In the large run such stores set gaps of up to 2.3 s, and still shed for tens of seconds. So this is a part of a cure at most.

## What only 544 machines showed

Of 854 more machines, 433 started, in 15 minutes. They came in the order asked for, so the last site and the load hosts got almost none.
Interleaving the request would have given an even cluster, and three times the rate.

- **Among 80 small machines, one is nearly always ill.** With 35 we met one slow host a run, and called it bad luck. Here seven filled up in
  five minutes. A store that is slow but alive keeps its cells, as designed, and they shed until it recovers. That broke the 30 s rule twice.
  The design moved cells for death and never for slowness. [That has since changed](slow-stores.md).
- **The pace does not reach a seldom sender in time.** Our model had put that limit at ten times the
  size. It depends on the time between a gateway's replies from one store, which was 5 s here, and it showed in the storm. [Levels](scale-storm.md#levels-a-share-again-with-losers-that-wait)
  replaced the pace.
- **The rehearsal's storm was no test.** Its stores kept up, so callers had little to retry, and made 15,000 attempts a second at most.
- **A fault that spreads over seconds is many faults.** The cut became 18 `store_dead`, 37 `link_cut` and 64 `site_dead` moves. The state
  machine took them in any order, and no answer was wrong.
- **Gateways are counted twice over while they start.** `status` showed 5,479 for 2,000, as they tried one crowded store after another.

That run (`a4a2fd0`, 25,000 requests/s) broke the 30 s rule twice, at 59 and 62 s. Its slowest cells' gaps were 12.4 s for the frozen site, 11.4 s for the
cut and 4.0 s for the power loss. [Later runs](large-runs.md) repeated it, and corrected some of the guesses above.

## A generator that could not get up

The power plan passed on `bb702bc` with four load hosts, and failed on `aa531a3` with three. All 65 waits over 30 s were for cells that one load host
probed. It stayed 100% busy for 27 s after the restart, while the gateways' hosts were half idle. The generator dials once for each waiting
request and never cancels a dial, so on one core its handshakes can keep it late. With six load hosts, and the same rate, faults and limits, the
outage was 19.4 s. A reviewer who read the code found that explanation likely but not proved, and the second run as strict for the service.
It was later [reproduced and fixed](load-generator.md#on-a-starved-core).

## One stall in thirty minutes of loss

With 2% loss and jitter on 15 machines, nothing was declared dead. But after 22 minutes one store was declared stalled, and its 103 cells failed
over and came back. Its sampled stall never passed 0.34 s, so the samples missed whatever it reported. Some 850 machines were being started at the
provider then, which is a guess at the cause and no more. We had meant the stores to be saturated, and raised the rate from 7,000 to 12,000
requests/s for that. Their hosts stayed at 65 to 74%, probably as more load only made larger batches.

## The shape of the trial

These choices were reasoned beforehand, and held.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who causes a fault | Each host, by a timer set beforehand | A coordinator that sends commands | A command can take half a minute to reach 1,000 machines, and the outage is under a second |
| Timing a cut or a power loss | Each surviving site's longest gap in a cell's writes | The time since the command | The fault reaches each pair at its own instant |
| Where to check | On the load hosts, a few cells each | One machine | 400 s at peak is 60 million attempts |
| Where clients sit | Outside the sites, with gateways in all five | Inside each site | A lost site's traffic must move to the survivors, or the test is a fifth too light |
| The storm | Confined to one step | The whole run | Impatient callers would turn every other failover into failed requests |

## Power loss on one machine

Killing a process keeps its page cache, so it proves nothing about fsync. Shutting down a loop-mounted ext4 without a flush does drop
unsynced data. The rig needs root and was not kept. Each row is one run of the same three losses, on a machine at a load average of 70
to 200 (not recorded for the control).

| Build | Outage after everything lost power | Verdict |
|---|---|---|
| As it was | 45.5 s or more | `writes_resume` broken; no write lost |
| Gateways pace their handshakes, 500 a second | 43.8 s or more | `writes_resume` broken twice; no write lost |
| That, and the generator has at most 32 handshakes in progress to a gateway | 10.3 s | pass |
| The generator's bound alone (kept) | 12.9 s | pass |
| That, without the log's sync (the control) | cells stayed closed | no verdict; `verify` found the data faulty |
| The generator's bound, on later code (`caaa171`), on 14 oversubscribed cores | 49.9 s or more | `writes_resume` broken; no write lost |
| The same build, free to use all 32 cores | 9.1 s | pass |

In the first run the cells had reopened after 9.6 s, yet most failures from then on were dials that timed out. The first guess was that
the gateways spent their time on handshakes whose clients had left. Pacing them changed nothing, so that change was dropped. Bounding the
generator ended it: it had dialled once for each waiting request, and thousands of handshakes shared its one thread.

The failure came back in the `caaa171` run. There the rig took 17 s to restart the nodes, the cells reopened at 28 s, and a gateway then
got 9% of a core while most attempts failed to connect. So the bound is no cure when CPU is that short.

The bound changed the client, not the service. The gateway's own cure came later, with
[its event loop](gateway-front-end.md#the-collapse).

## Thirty minutes of loss on one machine

The first run (`f9d9376`) had 6,000 requests/s, with each store pinned to a core that other work shared. Nothing was declared dead or
stalled, the leader kept its term, and the checker passed on 12.2 million attempts. But 348,564 of them failed, within 99 of the 1,800
seconds, and one cell acknowledged no probe for 50.9 s. Most failures came in a minute in which other work left each store about a sixth
of a core. The run had no fault, so the checker's 30 s bound did not apply. The cause of that gap was not traced; overload control was
replaced soon after, for its own reasons.

The second run (`af56b08`, with the new overload control) had 7,000 requests/s and five stores on two cores. Again there was no verdict
and no election, and the checker passed. 87,359 attempts failed, and the longest gap was 10.6 s. The conditions differed, so that does not
show that the first gap is cured. In both runs members often gave up their leader for a moment, about 100 times in all, without deposing it.

## The guide

On real machines, under systemd, it worked as written. Following it in 15 namespaces before that had found one bug. The installer was named `install`, so with the release's folder on `PATH` it hid
`install(1)` and called itself without end.
