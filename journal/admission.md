# Admission by windows

## The problem

The throttle ranked requests by `Cellgate-Timeout-Ms`, which the project's generator always sent and ordinary clients never do. With callers who
just hang up, its own model served 38 to 62% of capacity in a storm that did not end, against 90% with the header. One gateway's false bulletin
held back every other. The tests had missed both, since all their callers declared a timeout and all their gateways were honest. That model's
topology also listed no members, so gateways took its first five stores for unlisted ones.

With routers a store has five senders, and can afford to grant windows. [Overload](../docs/overload.md#the-law) has the law. It began as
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

## Left open

- A write can take 190 ms, and two standing waits come on top. The throttle aimed at 7 ms for callers who declared 250 ms, and these now fare worse.
- With 200 gateways and no routers, a cell that is full of costly pages cost the others 9 requests of 25,000 in the model. A gateway's queue is overloaded as a whole.
- A delay of 400 ms on every way to a store costs some requests before it is taken for the distance.
