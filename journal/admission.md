# Admission by windows

## The problem

The throttle ranked requests by `Cellgate-Timeout-Ms`, which the project's generator always sent and ordinary clients never do. With callers who
just hang up, its own model served 38 to 62% of capacity in a storm that did not end, against 90% with the header. One gateway's false bulletin
held back every other. The tests had missed both, since all their callers declared a timeout and all their gateways were honest. That model's
topology also listed no members, so gateways took its first five stores for unlisted ones.

With routers a store has five senders, and can afford to grant windows. `docs/overload.md` in 37f6551 has the law. It began as
`L *= 1 + max(-0.1, 0.05 * (1 - w/20ms))`, with one `L` for each cell, from a model of one level of routers.

## What differs from that start

- **A limit on the link, and one for hot cells only.** At full size a host sends a cell three requests a second. A window of one for each cell
  would put 9,000 requests in a site's routers, and each would hear of its grant a few times a second.
- **No limit in calm.** The sender bounds itself by twice its own rate. Nobody need guess a first limit for pages, and a calm link needs little credit.
- **A host's router grants nothing.** A gateway sends a store two requests a second, too few to steer by or to find a fresh one among. The cost is
  that the excess crosses loopback, and that the router cannot see a hang-up. It tells a gateway that an attempt is `Queued`, or each burst would be sent twice.
- **The way in counts.** A one-core host fills in its tunnel while the inbox is empty, so requests keep their sender's clock.

These four were chosen by arithmetic, and their rivals were not built.

## What the model showed

Figures are goodput in percent of capacity, in `internal/admission`'s tests. Changes were made several at a time, so a gain is that of its group.

| First try | Result | Change | Then |
|---|---|---|---|
| Newest first within each cell (`0630cac`) | 51 at five times the load from 175 hosts. Most cells hold one request, so their newest was old | A stale queue passes over cells with nothing fresh | 85 |
| Every cell has a limit, by its own wait (`0630cac`) | After a pause of 0.5 s the store was half idle for a second, and refused 1,500 | Only a wait over twice the usual counts, and the floor is 0.8 of the mean rate | 97; 73 refused |
| Stop cutting while less arrives than is served | Did not prevent that undershoot | Removed, for the floor | |
| Take a delay for the distance as soon as less is served, and lift the limit | A full tunnel alternates requests and replies, and so looks like that. Its queue grew to 19 s | Only after a second of cuts, and the limit stays | Under 0.5 s |
| Stores refuse after 100 ms, as gateways do | A store with a tenth of its speed spent itself on refusals, and served 38 of 200 a second | A granted queue refuses only at the timeout | Over 160 |
| The median cell's wait (`21223ff`) | With fair turns a backlog gathers in few cells. Waits of 300 ms stood unseen | The third quartile | Under 100 ms |
| Waits under a CPU quota count in full | 42 to 59 | Take the stop from the wait | 64 to 77 |
| | | Add the stop to the window | 93 to 100 |
| A sender may start at 5,000 requests/s, or 1,000 | With stores of 600 a second, under 40 for most of 3 s, while first windows drained | 300 made that 0.5 s, but served 86 under a quota. 500 is between | |

## In the lab

Five stores, and in each site two gateways, their host's router and one more. A patched build spins for 1.5 ms a request, in the stores or in the
sites' routers, so capacity is about 3,000 requests/s in all, or 3,300 at most. The machine was shared, at a load average of 60 to 160, so stores often had only two thirds of their
cores and the generator was often late. Each figure is one run, of builds from `5af08d9` on. They show the shape, and cannot settle a target of 90%.

```sh
strain -pin $pin -rate 2400 -duration 14s -storm 1 -hang-up 500ms -surge 6.25 -surge-from 2s -surge-until 10s -probed 0
```

| Served a second, from the surge's fourth second | 2 times, 1 s callers | 5 times, 0.5 s | 10 times, 1 s | 5 times, 250 ms |
|---|---|---|---|---|
| Stores full | 2,300 and 2,730 | 2,120, 2,270 and 2,860 | 2,850 | **1,100** |
| Routers full | 2,720 | 2,940 | 3,110 | |

Apply lag stayed under 400 ms, no cell moved, and service was normal 1 to 2 s after each surge. The second and third seconds are the weak ones:
0.5 s callers got as little as 100 and 1,000 a second from full stores.

**The model missed a collapse.** The first slowed stores served nothing at all. A batch took a request for every two messages from peers, a long turn gathered
more of those, and so turns grew until the queue was hidden within them and apply lag was 1.8 s. The model's batches were fixed. A turn of over 40 ms now halves that allowance.

| Other runs | Result |
|---|---|
| A cut at 1,600 requests/s | Write outage 0.79 s, median 0.72. With five tries of 0.5 s the median was 0.66 s, but one store stayed full and refused 40 requests 5 s later, which makes the worst **6.3 s** |
| 500 callers on one account | Nothing else failed. Others' p99 went from 225 to 310 ms, **38%** more. The smallest batch of 16 takes such a store 24 ms |

## Hosts that stop

At full size, stores that were 81 to 87% busy had 4% of their requests refused. A quota stops those hosts for 20 to 100 ms several times a second.
Most of their work is packets that come whatever the load, so each stop leaves a backlog that no cut shortens. The model had missed it: its quota stopped only
a store's process, and its hosts had no fixed work. With such hosts (`hosts_test.go`), a store that was 84% busy had a limit for 92% of the time.

| Option | At 84% busy | When full |
|---|---|---|
| As before | 34 refused in 20 s, p99 1.8 s | 77% served |
| Forgive 50 or 80 ms of the way in, everywhere | None refused | Ordinary full tunnels collapse, to queues of 8 to 16 s |
| Take a gap between requests for a stop | None refused | A full router has such gaps too, and served 19 to 46% at ten times the load |
| Scale the wait by `1 + p/20ms`, where `p` is a silence of the whole node after which requests come late (`03cd886`) | None refused, p99 0.5 to 0.8 s | About 100%, but the limit overshoots between stops, and the host's queue reaches 0.8 s |
| **`1 + p/40ms`, and fast growth only after ten pauses (kept)** | None refused, nor at 91% | About 100%, with queues of up to 0.6 s over three seeds |

Three other faults showed on the way.

- **A limit began at the present rate, however low.** One late request at an idle store granted half a request a second, and a failover's writes then went one
  at a time. A limit now needs 8 waiting requests, by Little's law. Applying that to a limit in force lifted it whenever a full tunnel was busy with replies.
- **The floor ended after a second.** A router with a long backlog cut its hosts to nearly nothing, and they rested for seconds after it had drained. A store that can serve 200 a second served
  142. Half of the floor now stays. Resting by the rate alone, whatever the last request took, was worse: 66% for 74% with 2,000 gateways.
- **A longer way could starve a store for good.** Senders fell into step, so that the delay went unmeasured for 250 ms and was taken for gone. It never lasted the second that
  makes it the distance, and the limit fell to 3 a second (seed 2: 7,500 refused). A measure now holds for a second. That rule also mistook a full, stopping host's queue for distance, until it asked for 0.4 of the peak where it had 0.8.

## Slow clocks starved an idle store

On 8df7081, 2 of 3,000 simulator seeds with routers had a cell that was `serving` and yet took no write from some gateway for 30 s (7000007000781 and 7000007001914). A third took 28 s.
The delay on the way in is read off two clocks, and the simulator's differ by up to 8%. A slow sender's requests seem ever later, as behind a growing queue. So an idle store cut each
router to 1 or 2 requests a second, and the router refused the rest as overloaded. Healthy clocks drift far less, but a time daemon that slews one can come close.

The rule for a longer way should have ended that, and failed at low rates in two ways. It wanted a second of unbroken delay, counted in steps, and sparse requests left gaps which
began the count again. And it restored the rate to a peak that had itself been measured under the limit, so each round ended lower. 6fff9fe moved the seeds, and left both faults.

| Design | Worst reopening in 650 seeds with routers | `overloaded` answers | A full host that stops |
|---|---|---|---|
| As found | 20.2 s | 3,183 | Passes |
| The rule lifts the limit | 10.2 s | 1,406 | Passes |
| That, and lateness is timed for each sender, by the clock | 8.3 s | 594 | The rule fires on a real queue, which then reaches 0.54 s |
| **Both, only under 80 requests a second (kept)** | 8.3 s | 616 | Passes: busy nodes are not affected |

Timing lateness without lifting the limit gained little: one sender at 5 a second had 34% served, against 39% as found and 100% now (`TestSlowClocksDoNotStarveAnIdleStore`).
The models of overload have true clocks, and the simulator's default 150 seeds with routers are too few for one case in 1,500.
A slow clock can still cause a second or two of refusals. Measuring the delay on one clock would end those, and needs a time echoed in each request.

[Patience](patience.md) has since replaced the rules for stops and slow clocks, and lists what is left open.
