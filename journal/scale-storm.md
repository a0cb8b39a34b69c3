# A pace, not a share: surviving a retry storm

## The problem, and how it was made to happen

A site is cut while the other four are about 75% busy, and callers give up after 250 ms and retry at once, up to five times the rate.
[Overload](../docs/overload.md#measurements) has the setting. All runs shared their machine with other work.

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

## Left open

In the storm's first two seconds the estimate of capacity is low, since the failover's own work is in it, and a lasting storm loses
about a tenth to answers that come after their callers have gone. Both miss the aim of 90%. Measuring the worker's idle time might
mend the first, and a lower target wait the second. Neither was tried.
