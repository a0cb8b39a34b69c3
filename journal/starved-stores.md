# Stores that get little of a core

**The problem.** [Shedding](shedding.md) ended the collapse, but callers of 1 s still timed out at 80% of the capacity, with empty queues. In that rig each store has an eighth of a core, and believes that it has four or five.

**Where the time went.** At its capacity a store made 11 rounds a second, and a write waited for five. Only half of its CPU was work for requests. Flushes took 8%, Go's monitor thread 7%, packets 12%, and beats and syncs 5% each.
A store that is full makes as many rounds as the rest of its time pays for. So no order of work can shorten them: only cheaper rounds, fewer rounds to a commit, or less other work can.

**Method.** The machine's speed swung by half within seconds. So two labs, of the builds to be compared, shared one core with no busy loops, and had the same load at the same moment. Each store then has a tenth of the core. A figure is the answers a second to 3,000 patient callers.

## What each change gained

| Change | Before | After | Why |
|---|---|---|---|
| Chores follow a round's packets even when there is no gap, and a sync's end does not wait for them (83919aa3) | 3,258; 3,671 | 3,450; 3,834 | Each long turn used to write every connection. A commit now waits for about three rounds |
| **One loop, where more would find no core** (3936b796) | 3,082 | **3,972** | Four loops took turns on the store's share. A turn of 5 ms lasted up to 300, and its cells missed three rounds |
| A ballast of up to 128 MiB | 4,394; 5,251 | 4,800; 5,902 | A heap of 35 MB was collected every 2.5 s, and each collection stopped the store for up to 300 ms. The p99 fell from 1.37 to 1.0 s |
| At most three workers for each useful loop | 4,442; 5,423; 5,266 | 4,654; 5,738; 5,362 | Larger turns find a warmer cache |
| Chores wait for up to 60 ms, and not 8 (tried as 100) | 5,435; 4,504 | 5,598; 4,891 | Fewer pulses, and more transfers to an entry |
| Flushes that are only old wait for a lull | | | See below |

Loops are limited only while the store's cores are 90% busy, and then to one for each quarter of a core that it has had. On a host that gives each thread half a core their number therefore still grows to all.

**Flushes.** A flush took 8 ms of CPU but 300 to 800 ms, and the log's syncs waited for its own. On a quiet 32-core EPYC, with five rigs at once, the p99 at 80% load was 383 and 415 ms without any, and 524 to 683 ms with them.
A busy store now puts them off for up to 150 s. That carries it through a peak or a failover, **and it flatters a benchmark of under a minute:** under a lasting load they go on at the old pace, only later. Half of their cost here is the creation of a young lab's databases.

## What did not help

| Tried | Outcome |
|---|---|
| Fewer threads for Go along with fewer loops | 5,239 to 5,097, and 5,612 to 5,677 |
| One worker | 3,225 against 3,596 with three. A sync's end waits for all the chores |
| Transfers wait while a cell moves | No change in the failures at a cut |
| Commits within 0.35 s always, and not only in an overload | A burst of 1 s then had failures in 7 runs of 12, against none of 3 |
| The store's mode for one core | No better than four loops were |

Go's monitor thread still takes 4 to 5%. It wakes about 57 times after each sync that lasts over 10 ms. Only a call into the runtime's private functions would stop that, and it was not tried.

## A surge's first seconds

With the new capacity, the worst 5 s of a surge fell to 49 to 85%. A trace showed why. For its first second a store answered 3,200 writes a second, and could sustain about 1,500: their credits, settlements and the followers' applying all come later.
The gate followed that rate, commits took 0.8 s, and the queue was allowed 0.6 s on top. The first band came 3 s after the surge began, and by then most callers had hung up.

- **A burst's allowance now counts the commit.** What is queued and what is open must together fit in the callers' patience. The first band comes after about a second.
- **In an overload, the gate goes by the rate of the last 1.5 s** if that is lower. Doing so always gave the smoothest surge of all, but a burst of 1 s then had 9,283 failures.
- Giving a deep backlog no room for jerks also helped, and raised the model's storm at 2,000 gateways from 61 to 72%. But two other cases of the model then failed, so it was not kept.

At three times the new capacity, callers and gateways make 60,000 attempts a second over HTTP/1.1. That fills five cores, so a rig now needs ten or more.

## A full router

**A paused router was flooded.** A sender took a path that had been silent for 1 s for broken, and sent it all that it had kept back. A router with 2% of a core is silent that long while it collects garbage.
It then had 37,000 to 160,000 requests in its socket, and served nothing for 5 s. A silent path now has no more room than before. One long delay of a router's also no longer counts as distance, which had let in half a second's requests more.

**Its queue was too short to batch.** With 20 ms it used 17 ms of its 21 a second, and served 63%. With 80 ms it served 120 to 140% once the surge had settled, but the model's 35 senders to a router then left callers of 0.5 s only 21%.
Small senders already get more than their time's worth, so the queue is now 60 ms for large ones only. That costs the model's first 2 s about three points at ten times the load, where it was already within two of its bound on some seeds.

## Where it stands

These are from a 32-core EPYC, with four rigs at once. Three runs are of the last code, and three of the commit before it, whose least gate in an overload counted unused workers too.
**The host was crowded in all but one,** and the stores' core ran up to 30% slower in a surge than when its capacity was taken. The runs marked * waited 460 s for the host. All but one row are from a harness on six cores that checks no answers.

| Case | The commit before | The last code | Aim |
|---|---|---|---|
| Capacity, transfers/s | 4,763 to 7,178 | 5,672 to 8,449 | |
| A surge, 1 s (two rigs), % | 98, 75; 66*, 38*; 70, 90 | **75**, 85; **72***, **70***; **76**, **80** | 85 |
| The same in `internal/tools/storm`, on 14 cores, checked | 80, 22*, 88 | 89, **38***, **74** | 85 |
| A surge, 0.5 s, % | 91, 36*, 94 | 75, 76*, **53** (callers full) | 70 |
| Failures at 80% load | 5,730; 573*; 0 | 0; **144***; 0 | 0 |
| In a burst | 9; 11,455*; 4 | **958; 3,891*; 1,176** | 0 |
| In a cut at 60% | 0; 18,806*; 0 | **6,861; 888*; 302** | 0 |
| In a cut at 75%, from 3 s on | 69; 29,789*; 0 | **12,651; 16,841***; 0 | 0 |

The last code ended every surge's failures within 2.4 s. Its loads were mostly higher, since each follows its run's capacity. Before a burst's allowance counted the commit, three bursts on a quiet host had no failure, so that rule may be what fails them now.

An earlier sitting, on a quiet host, had seven cores for each rig and one loop in the generator, which left 63,000 to 303,000 requests unsent. It served 49 to 71% of a surge, 50 to 76% through routers, 57 to 133% of the reference mix, and **54 to 67% at a full router,** where nothing was unsent.
Every answer was right. 37f6551 served 78% of a surge and 80 to 97% of the reference mix, at a lower capacity. It has no HTTP/2, which the full router needs. Six of its other rows were cut short by the check, which found debits without their credits; we took those for transfers still under way, and [confirmed it only later](bugs/debits-without-credits.md).

A gate of 425 or 450 ms in an overload may serve callers of 1 s better. Two runs disagreed, and in one the callers were full.

## Refusals beside idle cores

On real machines, [stores refused probes](lean-cluster.md) while their hosts were 66 and 77% busy. Of the suspected causes, two hot cells no longer [share a worker](store-costs.md), and an old commit [is no longer an overload](bugs/stall-taken-for-overload.md). Neither is known to have been the one.

- One store of five was given a twelfth of a core. No other refused anything, and the controller failed it over.
- One store had two cores, of which busy loops of real-time priority took half or 70%, in slices of 10 to 50 ms. At 2,200 transfers a second for each store, nothing was refused in four runs. The first had 6,014 time-outs, which were not traced.
  Linux can move a thread off such a core, which it cannot do for a stolen one, so this is a weak stand-in for steal.

**Not reproduced here, but [later](surges.md#one-slow-standby):** the gate on commits is one for the whole store. If a third of its writes wait 1.5 s for one slow standby, they fill it, and other cells' writes queue. A home also still refuses writes while its standby is far behind in applying them.

## Did the last gate make bursts fail?

Bursts had passed before f76ba68c, and failed after it on a crowded host. So 36c8bd20 ran in turn with itself less f76ba68c and 3f838084, five times each, in two rigs of six cores on a quiet machine. Answers were not checked.

| | With them | Without |
|---|---|---|
| Failures in a burst | none | none |
| A surge with callers of 1 s, % of capacity | 70, 130, 104, 115, 101 | 114, 87, 82, 107, 107 |
| Failures in a cut at 60% | 100; 4,306; 108; 4,223; 220 | 2,234; 144; 11; 4,076; 8,659 |

They did not, and no gain of theirs shows here either. The cut's failures fall into two groups, of about a hundred and of thousands. [New huge pages part those](postponing.md).

## One rig, with room for its callers

With five rigs at once, 36c8bd20 served 30 to 42% of its capacity in a surge, where such rigs had given 90 to 104% before this work. Had it made storms worse?
It ran in turn with d6b103ec, from before the work, in one rig with twelve cores of an otherwise idle machine. Callers hung up after 1 s, and answers were not checked.

| | d6b103ec | 36c8bd20 |
|---|---|---|
| Capacity, transfers/s | 4,891; 5,386; 5,111 | 9,040; 8,691; 7,942 |
| Served in the worst 5 s, a second | 4,961; 5,165; 5,918 | 6,697; 7,602; 8,258 |
| As a share of capacity | 101, 96, 116% | **74**, 87, 104% |
| Failures then ended within, s | 0.8, 0.7, 1.3 | 1.1, 0.9, 0.8 |

It serves about 45% more in a storm. Its capacity grew by 70%, so the share fell, and one run misses the aim. Most of the five rigs' loss is therefore from full callers and gateways, which were offered 70% more.
That is a weakness too: a storm that fills gateways and stores together is served badly, and we have not found out which of them gives way.
