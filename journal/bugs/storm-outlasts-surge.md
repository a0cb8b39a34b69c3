# A storm outlasted its surge

**Found** in the runs on many machines, and shown on one by an independent tester: five stores that shared a core, behind routers, with callers who hang up at 0.5 s.
Callers got 59% of what the stores served, and the retries never drained. The same stores refused a load that they could carry.

## Two causes

The model showed both once its stores waited for their cores, and were small enough for a few requests to be a long queue.

1. **A varying wait for a core was taken for a queue.** A delay counted as distance only if it stayed level, and one low reading took that back. So the limit was cut for ever, and stores served a third of what they could.
2. **Routers forwarded requests whose callers had gone.** Only the gateway sees a hang-up, and it gave each attempt 5 s.

## Options

Callers hang up at 0.5 s and try five times. The load is 60%, and four times that for 6 s. Each entry is the share of capacity that callers got in the surge, the share of the stores' work that reached one,
and the failures from 3 to 5 s afterwards. All are through routers, with seed 1.

| Design | 1,000/s, waits of 60 ms | 1,000/s, 100 ms | 200/s, 60 ms | 200/s, 100 ms |
|---|---|---|---|---|
| As found | 68, 100, 3,248 | 37, 91, 20,483 | 54, 64, 628 | 29, 43, 2,610 |
| Distance is judged by the delay's mean, and bounded by its recent top (kept) | 88, 100, 0 | 68, 99, 270 | 46, 50, 3 | 36, 42, 1,131 |
| And a first attempt gets 3/5 of the time that callers have been waiting | 89, 97, 0 | 68, 99, 0 | 65, 76, 0 | 53, 67, 1,008 |
| The same with 2/5 | 83, 95, 5,931 | 61, 95, 13,418 | 40, 47, 2,531 | 46, 58, 2,331 |
| Routers also refuse what has less time left than their link's latency | 86, 94, 0 | 62, 89, 8 | 76, 86, 2 | 70, 83, 0 |
| Routers instead take their wait off the request's patience | 87, 98, 0 | 68, 99, 80 | 62, 73, 597 | 56, 71, 1,378 |
| **3/5, and the caller is looked for before a second attempt (kept)** | 91, 100, 0 | 90, 100, 0 | 78, 83, 0 | 53, 62, 0 |

The routers' own refusal helps the smallest stores. But it tripled the failures before the surge at 1,000/s and 100 ms, so it was not kept. It was not tried again with the last row's look. A message that takes an attempt back was not built:
it costs as much as the request, and older routers would not know it.

The callers' time is a guess, and a guess must not get a patient caller refused. So the gateway keeps a request whose short attempt ran out, and sends it again with all its time if the caller stays.
Doing that for every refusal was far worse, with up to 40,000 late failures: a caller who is refused at once uses up its tries sooner. The first version trusted a look that was up to 250 ms old,
and `TestTenTimesTheCapacity` fell from 100% to under 90%.

Taking the wait in the gateway's own queue off the attempt's time was tried with only sites' routers. It gained 0 to 4 points of useful work, and was not kept.

**Cost:** while others hang up, a patient caller's queued request may be sent twice, and wait about 0.5 s more. Distance may hide a real queue of its own length for a few seconds.

## On processes: writes were late after the queue

With both fixes the tester's storm still went on. A build that timed each stage showed why. Five stores shared a core with two or three busy loops, and spun for about 0.3 ms a request, so that the callers and gateways fitted on three more cores.

| In the storm, median | Reads | Writes |
|---|---|---|
| In the gateway's queue | 30 ms | 30 ms |
| In the site's router | 100 ms | 100 ms |
| From being sent to the answer | 300 ms | 750 ms |

A store on a full core went round every 50 ms, and a write waits for several rounds of its home and its standby **after it has left the queue**. No signal saw that. So almost no write was answered within 0.5 s, each was retried, and a repeat costs as much as the first.
Writes grew from a fifth of the work to over half, and kept the stores full. The model had missed it, as its commits took only a round trip. They can now wait for rounds, and it shows the same storm.
Secondly, a router's limit needed eight waiting requests, which at 40 a second is 200 ms. So it never began.

The guess had been that a wait for a core should simply be left out of the signal. That makes this storm worse, since long rounds are the only sign of it. The same wait is harmless to patient callers and fatal to hurried ones, so the callers' time decides.

| Design | Result |
|---|---|
| A router serves hurried callers newest first | No gain in the model, and up to 794 late failures |
| **A router's limit begins at any length once its store has one (kept)** | Useful work from 78% to 90% in the model, at 200/s |
| Batches of three requests | Writes of 380 to 640 ms for 520 to 630, with a third less capacity. One run |
| Gateways keep a write for its retry, or homes answer a repeat without an entry | Not built. A retry may come to another gateway, and the second would let an answer rest on one site |
| Judge distance against the latest rate, not the last second's | 7,542 refusals to 4,307 at a load that fits, but real queues passed for distance |
| Excuse the spread of delays within a step | Nearly none refused. But full routers fell to 7 to 19% of capacity, and throttled hosts hid their queues |
| Excuse a store's long rounds, as far as callers have time | None refused in 18 of 20 seeds, and at most 22. Alone, on processes: 80% useful, and 26,383 late failures |
| **That, and count long rounds as a queue while writes take over half of the callers' time (kept)** | On processes, three runs: 92, 88 and 84% useful, with 0, 15 and 10,089 late failures. Before: 69 and 52%, with 15,128 and 18,407 |

Each figure on processes is one run, on a machine whose speed swung threefold. With callers of 1 s, two runs had 3 and 10,257 late failures, and one of the earlier build none. In the bad run a store served half as much in rounds as long, so the machine had probably slowed. With four busy loops and no spin, 87% of 15,000/s was useful with one late failure, against 89% and 615 before.
In the model, with commits in rounds and stores of 150/s behind routers, late failures went from about 1,300 to none, and useful work from 61% to 87%.

**Cost:** such a store served 70% of its capacity in the storm, as that is the load at which writes fit. Where they fit at no load, callers of 250 ms get 69% of their answers for 76%. A queue in a starved store's host may be 200 ms longer.

**Tests:** `TestAStormEndsWithItsSurge`, `TestRetriesOfLateWritesDoNotKeepStoresFull`, `TestWritesThatAreLateAtAnyLoadDoNotStopTheReads`, `TestStoresThatWaitLongForACoreRefuseNoLoadThatTheyCanCarry`,
`TestACallerWhoStaysIsNotRefusedForOthersWhoLeft`.

## Repeats that could never be answered

The tester's script still failed, so its record was split by kind of request. **Before any surge,** at 55% of the load, writes took 400 to 700 ms at the median. So callers of 0.5 s missed most of their writes at any load that was worth serving,
and the storm began by itself in a run with no surge. Each repeat took an entry, and was as late as the first. Of 700 new writes a second, 10 to 400 were answered. No limit can cure that.

So a home now answers a repeat with the result of the first entry, as [a read under its lease](../../docs/architecture.md#writes). The earlier objection was that the answer would rest on one site. It does not: it waits for that entry to commit.
The home cannot tell whether a result is recorded under its key, so it marks the reply, and the gateway has the write run if it is not. A home that ran the repeat and skipped the entry if nothing changed was not built, since a machine's memory may rest on entries that are not committed.
The simulator had hidden every repeat, by tagging each attempt's body. It now checks about 30 shared results a seed, and notices the mutants `repeat-committed` and `repeat-lasts`.

The script as written, on six cores of a machine that was otherwise busy. Each figure is one run.

| Callers | Build | Of what stores served, reached a caller | Failed from 3 to 15 s after the surge |
|---|---|---|---|
| 0.5 s | 516a679 | 65, 50, 56, 64% | 72,030; 102,143; 185,255; 158,491 |
| | 8ae91c7, with sharing | 70, 68, 78% | 25,621; 20,802; 9,046 |
| 1 s | 516a679 | 79, 82, 73, 85% | 161,566; 777; 34,151; 710 |
| | 8ae91c7 | 81, 87, 70% | 38,459; 12,206; 291,789 |

Three more runs with sharing at 0.5 s, which also read metrics, had 77, 57 and 66%, with 22,935, 141,029 and 25,698 late failures. In the first, about as many writes were answered after the surge as arrived.
The script counts a first try as failed and as wasted, though its repeat gets the result. At 1 s no gain was shown, and the only two runs that passed were of the earlier build.
The machine's speed decides much: the usual load is set from a few seconds' measure, which ranged from 3,143 to 10,436 a second. In the last run the stores then served less than that load.

**Cost:** for 10 s after a caller leaves a write in doubt, each keyed write through that gateway costs its home a copy and a map's entry, up to 128 KiB for a cell. Requests and replies are a byte longer.

**Tests:** `TestARepeatOfACommittedWriteWaitsForNoDisk` and the others in `replica/repeat_test.go` and `route/repeat_test.go`.

## Treating waste as loss

A gateway sees an answer whose caller has gone, so it was given a second window for each store, which such answers cut. None of these was kept. The figures are from the model, over four or five seeds, with stores of 200/s behind both routers.

| Design | 0.5 s, waits of 100 ms: useful; late failures | 1 s, waits of 60 ms: useful |
|---|---|---|
| None | 65 to 74%; up to 137 | 90 to 93% |
| No window, but 0.4 to 0.1 of the callers' time in the routers, for 0.6 | 57 to 79%; up to 2,279 | |
| One less for each hang-up, and 0.05 more for each answer | 89 to 91%; none | |
| The same, but only for late answers and while the store has a limit, so that a dead cell or one impatient client cuts nothing | 59 to 67%; up to 117 | |
| What the store delivers in 0.55 of the time after which an answer was wasted | 93 to 95%; up to 23 | **73 to 77%** |
| That, without counting attempts whose callers have probably gone | 90 to 92%; up to 3 | **85 to 89%** |
| Instead, only for attempts sent once hang-ups were known | 85 to 87%; up to 3 | 90 to 93% |
| Both, and late writes do not count | 81 to 83%; up to 75 | 90 to 93% |

A window that closes early has the host's router serve the first second's flood, which it would otherwise never reach. One that counts late writes failed `TestWritesThatAreLateAtAnyLoadDoNotStopTheReads`, with 27% served for 36%.
On processes, the last design but one raised the useful share for callers of 0.5 s from 57 and 66% to 78 and 81%. But callers got no more answers, and about 100,000 failed late in both runs, against 141,029 and 25,698.
Excusing long rounds whatever the commits take made several of the model's storms fail. The model does not share results, so the rule on commits may now be needless.

## A cut on one full core

The whole lab ran on one core, with at least four times its measured capacity offered and a site cut off. 256 polite callers each repeated one write. The builds ran in turn, in two labs at once.

| Build | Median of the callers' longest waits | The longest | Callers over 30 s | Served/s |
|---|---|---|---|---|
| c6eda86 | 16, 17, 17 s | 46, 46, 46 s | 20, 18, 32 | 3,421; 2,885; 2,727 |
| ee73f9b | 14, 24, 19 s | 35, 51, 48 s | 4, 75, 37 | 3,030; 1,328; 1,564 |
| 516a679 | 12, 12, 12 s | 31, 25, 28 s | 4, 0, 0 | 1,962; 1,838; 2,086 |

So waits are shorter than in either release, and one run in three still had callers over 30 s. Each cell had four callers, and the script does not say whether those four shared a cell.
All cells were serving whenever a gateway said, but for one reading of 238 on 516a679. A third less was served than by c6eda86, for [reasons found later](full-cores.md).
It is not the first sweep's entries for reads: two later runs without them served 939 and 1,239 a second, with 57 and 34 callers over 30 s. One with them and with sharing, in between, served 1,376, with 8.

## Open until the redesign

This was so in 37f6551. [Shedding by bands](../shedding.md) has since replaced the law, and the tests named here pass.

- On processes the useful share is under 90%, and thousands of requests still fail over 3 s after a surge: see the table above. The stores' speed dips for a second or two, and each dip begins a small storm.
- Stores of 200/s that wait 100 ms for a core, behind two routers, do a third of their work for callers who have gone (`TestAStormEndsWithItsSurgeWhateverTheSeed`). Two requests in each of three queues use up the callers' time.
- At 1,000/s with that wait and no routers, the storm ends within 3 s in 9 of 20 seeds. The others have 1 to 1,634 failures in the next 2 s (`TestAStormEndsWithItsSurgeWhateverTheSeed`). Hardly any work is wasted there: the store's limit stays near 65% of its capacity.
- A caller's retry has no better chance than its first try, so in a lasting overload no wait is bounded. At four times the capacity, the unluckiest of 256 callers in the model waits 36 s (`TestEveryCallerIsServedWithin30sOfALastingOverload`).
