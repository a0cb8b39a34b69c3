# Surviving a retry storm

Three designs were shipped in turn: a share to refuse, a pace, and [levels](#levels-a-share-again-with-losers-that-wait). The first half of this file is about the
first two.

## The problem, and how it was made to happen

A site is cut while the other four are about 75% busy, and callers give up after 250 ms and retry at once, up to five times the rate.
[Overload](results-overload.md) has the later setting. The runs up to "Real stores" shared their machine with other work.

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
| 3. A pace: a gap between each gateway's requests, begun at once when callers' time is being lost (`c7f91fb`) | Over 4,000 requests/s in the second after the cut's, and hardly a refusal from the fourth. Chosen then. |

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

## Levels: a share again, with losers that wait

On [544 machines](real-machines.md) the pace failed: one cell took no write for 12.4 s. Each of 2,000 gateways heard from a store every five seconds.
State for each pair means nothing at that rate. Every pair has a turn saved up, so a storm's first blow is 2,000 requests, and the news comes after it.

A share needs no such state. It had lost because a refused caller is back in a millisecond, and nothing made us refuse at once. A loser that
**waits** until its deadline can offer no more than one request for each timeout. Four things followed (`6863cd0`):

- Each request carries the odds that it beat, so the store measures demand directly. The census of gateways and the scaled gains went.
- Being throttled costs a patient caller time and not an error, so the store may act at once. The rules for telling a burst from overload mostly went.
- A level is the same for every gateway, so anyone can pass it on. It rides on requests and replies, with no new packet and no controller.
- Requests carry the gateway's clock, which shows the queue in the host. The pipe that measured part of it went.

| Considered | Why not |
|---|---|
| Spread the pace faster, through beats and pushes | It costs packets where they are scarce, and leaves the saved turns |
| A window for each gateway and store | One request each is already 2 to 3 s of queue |
| A budget for the whole gateway, with no feedback | A storm aims all its retries at the one store that fails, and such a budget would punish the other 79 |
| One draw for each request, kept until the level falls to it | Every fall would release seconds of backlog at once |

Those four were only reasoned about.

### How it was measured

The model in `internal/store/model_test.go` now drives real routers, and charges a host for each packet. The old one had a copy of the gateway's
rule, and so could not show what else gateways send. The smoothly slowed build spins in `messages.go`: two fifths of the cost for each message from a gateway,
one for each reply, and two more if it is an answer. The shared machine was at a load average of 50 to 120, so pairs were run in turn.

| A storm at a cut | The pace (`6ec6d79`, or `cc7e7fc` for the first and last) | Levels (`7e08882`, or a prototype for the first) |
|---|---|---|
| Model, 2,000 gateways and 5 stores: longest gap; failed probes | 2.11 s; 1,853 | 0.92 s; 0 |
| Smoothly slowed stores, three runs: outage | 0.68 to 0.77 s | 0.57 to 0.60 s |
| Their second after the cut's, of 6,400 requests/s | 1,848 to 4,659 served | 6,875 to 7,093 |
| Their return to normal | After 6 s, after 7 s, and not in 8 | After 3 to 4 s |
| 750 gateways and 15 stores, one run | Nothing served from the third second on, and 118 more isolations | The full rate after 8 s; outage 3.5 s |
| Stores that stand still for 25 ms, three runs: failures in the seventh second | 1,661 to 3,164 | **14,041 to 40,413** |

Calm cuts at 150,000 requests/s failed no request with either, at 64 to 72 µs a request against 59 to 69 (`c98af19`, three runs each). With the leader outside the cut
the outage was 0.48 to 0.55 s against 0.49.

### What was guessed wrong

- **That the store can see its demand.** Behind a full host it sees only what the host passes. The first prototype therefore cut a quarter of the
  wrong number, and the queue grew for ever. The growth of the delay gives the rest, and there is no bound on the cut.
- **That requests are the load.** A gateway probed a silent store two ways, up to five times for each late request. With that rule
  put back, the model's cut with patient callers serves 55% of the hosts' capacity instead of 65%, and fails requests.
- **That 640 requests/s are always harmless.** That floor spares a store which waits for a shared core. On real machines a store then refused nearly all that it was sent,
  for seconds. In the model, one that could serve 200 a second served none, as its queue stood at the limit. The floor now shrinks as the inbox fills.
- **That only homes need protecting.** A slow host drowned in other homes' writes. Its level now holds those back too.
- **That a timeout says how hurried a caller is.** The storm is soon made of distant writes, which cost most and come late. And the retries held
  through a switch made everything behind them late. One run each, with failures in the eighth second (`c98af19` has the last):

| Rank by | Hurried callers in a switch | Served in the second after the cut's | Failures |
|---|---|---|---|
| Time to spare | Sent early | 2,774 | 14,896 |
| Time to spare | Released at the reopening | 1,901 | 19,781 |
| Timeout | Not released | 4,186 | 18,469 |
| Time to spare | Not released | 5,322 | 1,790 |

| Also tried | Result |
|---|---|
| A target of 15 ms, not 7 | 795 to 1,422 failures in the second after the cut's, against 74 to 526, in three runs each. Three later runs at 7 ms had 1,168 to 1,595, so it may be noise |
| Smoothing a quiet cell's demand for longer | A sudden storm in the model was served at 34%, not 97% |
| Taking the spread of delays out of the delay on the way in (`240fa56`) | No gain on stores that stand still, and the one storm on smooth ones did not end. Removed |
| Easing levels faster | With 750 gateways the outage was 1.9 s against 4.3, in one run each on that build. It broke the model's bound on waits, and was not kept |

## Under a CPU quota

[A drill](drills.md) found that five stores of 0.15 core served 8,000 patient callers at about 60% of the pace's rate. To repeat it, `strain` was patched
to keep a fixed number of callers in a closed loop, five in six of them writing. The shared machine's speed varied threefold within an hour, and at its
fastest those callers were no overload. So builds ran side by side, changing cores each round. A figure is the mean of a run's second half, in answers a second.

Traces of the valve and of the worker's turns showed two causes.

- **The batch collapsed.** A turn that met a stop was slow by the clock, so the next took half as many requests. But its work was mostly peers' messages. For two
  seconds on end, each turn took about 20 requests while 500 waited. In another trace 200 such requests took a millisecond. The levels took that queue for overload. Now a batch
  has a request for every two messages from peers (`ce71dca`, `cf1631b`).
- **The capacity followed its own cuts down.** Every stop leaves a queue. That cut what was let in, less was served, and the capacity fell to it, with the inbox
  empty at some time in 70 to 80% of intervals. Now a missed tick shows a stop, and a stop's worth of the inbox does not count for patient callers (`57b6c7a`).

| Each run, in thousands | Before | With both, and a request for every four messages | For every two (**chosen**) | The pace (`cc7e7fc`) |
|---|---|---|---|---|
| 0.15 core, 8,000 callers | 6.8, 11.9, 11.7, 10.1 | 8.5, 12.4, 12.9, 10.7 | 11.7, 14.5, 14.3, 12.2 | 12.3, 15.0, 15.6, 14.7 |
| Their failures a second | 524 to 1,057 | 148 to 505 | 0 | 316 to 1,687 |
| 0.25 core, 10,000 callers | 27.0, 28.8, 34.3 | | 28.2, 30.6, 33.6 | 31.3, 30.4, 37.6 |
| Model, running 6% of the time at 1.5 times its capacity | 80 and 81% | | 93 and 95% | |

Prototypes were compared at 0.06 core, where both causes are stronger. In three rounds the old build served 3,500, a slower fall of the capacity 4,100, a request for every
four messages 4,800, both 5,400, and both with one for every two 5,800. The last had an apply lag of 0.8 to 0.9 s, against 0.3 to 0.6. At 0.15 core it was 0.37 s at most.

| Also tried | Result |
|---|---|
| Lowering the capacity only once a queue has stood for 0.5 s | 91 to 93% in the model, but it also changed stores that never stop, and two of the model's tests failed |
| Letting the trim stay above zero | 94% in the model, and no gain on real stores |
| Timing a batch by its requests alone | Patient callers were still refused. The time spent sending probably still halved it |
| Always taking 256 | As good as the chosen rule, but it drops the bound that small hosts need |
| The delay of only the newest request in each read | It helped the model with 5 gateways. Real stores showed the same delay as before |
| Tolerating stops for hurried callers too | The model's storm nearly ended, but real ones failed **more**: 15,000 to 34,000 attempts a second against 6,000 to 25,000 |
| Easing levels three times as fast; not refusing late requests | No difference beyond the noise |

The first guess was that the trim sank to its bound. It stayed within 0.25 of zero. The model was no guide to the batch, since it has no peers' messages in an inbox.

It also seemed that levels made a storm at a cut worse than the pace had. Side by side at 0.15 core, the pace served 13,700 to 14,600 a second and levels
15,200 to 16,700, and neither ended the storm. Nor did a build with no throttle, in three runs of four at 0.1 core. On the machine at its fastest, both ended it within a second.

## Left open

- On stores that stand still, a storm at a cut may not end. Distant writes cannot be done in 250 ms there, and their retries pile up. The changes for patient callers did
  not help: 14,400 to 15,600 served a second, against 15,100 to 16,600 before them.
- A lasting overload under a quota is still served at 83 to 92% of the pace's rate. With the limit below, three more rounds at 0.15 core gave 18,100, 16,300 and 15,000
  a second with no failure, against 14,800, 11,500 and 16,000 before the changes, and 20,700, 18,500 and 20,500 for the pace.
- The rule for batches has not run on small real machines. Review showed that it could bring back [the long send](large-runs.md#a-store-that-sent-for-350-ms), since a long
  send gathers more of peers' messages. It now yields once sending takes 120 ms.
- Patient overload of the smoothly slowed stores gives an apply lag of 1.3 to 1.8 s. One worker took 3,000 requests in 56 ms, and others of its turns lasted 0.3 s or more.
  Probably reads are cheap to take while they wait for a lease, and are then all answered in one turn. A bound on the answers in a turn was not tried.
  Counting those turns' time in the capacity changed nothing, in one run.
- A jump to 2.5 times what every host can carry, from patient callers, built a queue of 1.2 s in the model's first version. News crosses that queue three times.
- In lasting overload a patient caller now waits for seconds, and holds a connection, where it used to be refused at once.
