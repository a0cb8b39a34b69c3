# A pace, not a share: surviving a retry storm

## The problem, and how it was made to happen

A site is cut while the other four are about 75% busy, and callers give up after 250 ms and retry at once, up to five times the rate.
[Overload](../docs/overload.md#measurements) has today's setting. The runs up to "Real stores" shared their machine with other work.

With the protections removed (`be64c8f`: one unbounded queue, no pace, no bound on apply lag, no merging), the cells reopened and the
cluster then never recovered. From the third second it served **nothing** of 22,000 attempts a second, apply lag grew by a second each
second to 13.9 s, and from 6 s after the cut the controller took the silence for cut links and started 299 more moves.

Getting that far took three tries at making stores the bottleneck on ten cores. With two or four stores to a core they still served
15,000 to 30,000 requests/s, the generator could not storm them, and time slices put writes over the callers' 250 ms before any cut. So each
store has its own core, and a build that wastes CPU until a request costs about 0.7 ms (`613cb63`). Two fifths of a request's share is wasted
in reading it, so a refusal is not cheap.

## What was tried

| Design | Result |
|---|---|
| 1. A share to refuse for the store, from its least delayed cell, and one for each cell (before `f4e7337`) | Dropped on reasoning; its runs were too noisy to count. Cells take turns, so some cell never waits and the store's share cannot rise. That leaves the cells' shares, which each of 2,000 gateways would hear of once in three seconds. |
| 2. A share steered by the rate of arrivals, after 1.2 s of standing queue (`f4e7337`) | Good in a model with callers that do not retry: 93 to 97% of capacity. In the real storm it served 600 to 2,400 requests/s for ten seconds, and had not recovered after 15. |
| 3. A pace: a gap between each gateway's requests, begun at once when callers' time is being lost (`c7f91fb`) | Over 4,000 requests/s in the second after the cut's, and hardly a refusal from the fourth. **Chosen.** |

A share fails because a refused caller is back within a millisecond. Until the storm is at its limit, raising the share changes nothing
at the store; and when one store recovers, the whole storm moves to the next. A pace does not depend on what is offered, and its first
value is known: capacity over the number of gateways. The 1.2 s of patience was also too long. It is kept for callers who can wait,
because it is what spares the burst at a reopening.

## What was guessed wrong

- **That the queue is in the inbox.** On one core it is also in sockets and the scheduler. A byte sent through a pipe now measures that.
- **That a shrinking queue shows in the wait.** With cells taking turns the mean wait jumps about, and a pause of 0.5 s cost 997
  requests in the model. The backlog's length is smooth. Design 1 waited only 400 ms, and went by each cell's wait. That is the likely cause
  of the few hundred 429s once seen at surviving sites on a starved machine; that run was not repeated.
- **That refusing whatever has waited 100 ms helps.** At the onset it threw away a second's backlog at half the price of serving it,
  and the model served a fifth of its capacity for 1.2 s. Callers who can wait are now served, and the pace drains the queue.
- **That one gain fits all.** With 2,000 gateways each hears from a store once a second, and the loop swung: 59 to 77% of capacity in
  the model. Scaling the gains by the time between a gateway's replies gave 96 to 98%.
- **That a hot cell's cost stays its own.** Reading its requests delayed the others, the store set a pace for all, and 408 requests of
  the ordinary load were refused. Now the hot cell is paced first: 28, all in that cell.
- **That yielding after batches of 16 would help replication.** In one noisy run it left a fifth of the core idle and served a third less. Batches are
  sized by time instead.

## Real stores

Design 3 served 69 to 84% of the slowed stores' capacity in the two seconds after a cut, and 89% in a lasting storm. Real stores under a
CPU quota, on a quiet machine, showed a worse fault. A real store gets more done the longer its batches are, so it is always busy and its
requests always wait. The valve took that wait for overload, and then its own pace for the capacity. Each garbage collection started the
fall again.

| Four stores of 0.2 core, one run each | 3. Mean wait | 4. The queue's ebb (`ac8ac51`, `8d3f2e2`; **chosen**) |
|---|---|---|
| 40,000 requests/s from patient callers | 243,417 refused; 16,000 to 38,000 served a second | None refused |
| The same rate, as a storm of 3 times | 10,000 to 33,400 served a second | 27,800 to 47,500 |
| A cut at 25,000/s, with a storm of 5 times | 70,915 refused; outage 0.58 s | 6,087; 0.57 s |
| Model with 5 and 200 gateways: second second after a cut | 88 and 74% useful | 97 and 96% |
| Model: a third of the speed for 0.4 s in every 3 | 79 and 72% | 90 and 86% |

Design 4 also believes a rise in capacity sooner than a fall, never gives a gateway less than an equal share, and lets a read wait twice as long
as a write. A sweep of 32 settings of its gains moved the model's lasting results by a few points, so the gain is from the design.

One more rule came last (`14d98c9`): the pace does not widen while a queue stands. Lasting storms on stores of 0.15 core served 77 to 84% of capacity before
it and 97 to 99% after, and a cell's longest run of failed writes fell from 8.6 s to 2.8. The host was also quieter the second time, and a noisy side-by-side run showed no gain.

These were tried and dropped. The runs on real stores were too noisy to rank them, except as stated.

| Tried | Result |
|---|---|
| Counting a refusal as a quarter of an answer, or as nothing when capacity rises | 80 to 82% in the model's second second, and less served in both pairs of real runs of the latter |
| Reads limited like writes; pacing when a sixteenth are late | No difference beyond the noise |
| No gap over 3 s (`ac8ac51`) | With 2,000 gateways it lets in 667 requests/s, about all that a store on a small real machine could take |

## Starvation

A cell once acknowledged no probe for 10.6 s. That was not traced, but the model of design 3 gave gaps of 10.1 s when its store stalled, and a
gateway hears of a better pace only in a reply. A gap is now at most 25 ms for each gateway that sends, and a cell that a gateway has
refused for 0.5 s goes first. With 400 gateways or more a gap can still be 10 s, but others then serve the cell.

## A queue outside the process

On [real machines](real-machines.md) the host ran out of packets while the store had time to spare, and no pace came. A lab in a network namespace, with
all traffic between nodes behind a deep queue at 70% of the bandwidth that it needed, did the same. One run each:

| Design | Served, of 3,000 requests/s |
|---|---|
| No view of the host | **Nothing** from the 11th second on, and no pace |
| The kernel's round trips as part of the queue (`fe7014c`) | 600 to 2,600 in most seconds, with a p50 of up to 3.8 s |
| That, and gateways ration their questions (`524ec6c`) | About 2,500, with a p50 of 0.2 to 1.8 s |

A time stamp in each message would work on any system, but needs new layouts and clocks that do not drift. The kernel already has the round trips.

## Left open

In a storm on stores of 0.15 core, thousands of answers a second still come after their callers have gone, probably because they met several of the
quota's stops. At 80% of capacity that keeps a storm going once a cut has started it. A cell with a distant standby can then time out every impatient write for seconds. The store cannot see that an answer was late.
Gateways could tell it, or it could serve the newest request first. Neither was built.
