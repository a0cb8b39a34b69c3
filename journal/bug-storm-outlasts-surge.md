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

## Still open

- On processes, one storm in three went on for 10 s. The added delay had stayed level while less was served, so it was taken for distance. That rule is what spares the reads when writes fit at no load.
- The tester's own script, on eight cores of a machine that was otherwise busy, still failed on 50c2b61. With callers of 0.5 s, 58% of what stores served reached one, and 24,762 requests failed over 3 s after the surge.
  With callers of 1 s it was 84 and 88%, with 11,226 and 8,461 such failures; the script passed the second. A later tester saw 35 to 43% on four cramped cores.
- Stores of 200/s that wait 100 ms for a core, behind two routers, do a third of their work for callers who have gone (`TestAStormEndsAtStoresThatWaitLongForACore`). Two requests in each of three queues use up the callers' time.
- At 1,000/s with that wait and no routers, the storm ends within 3 s in 9 of 20 seeds. The others have 1 to 1,634 failures in the next 2 s (`TestAStormEndsWithItsSurgeWhateverTheSeed`).
- The tester's own nine busy loops left these slower cores no time for a write even before the surge, so that case was not judged.
- A caller's retry has no better chance than its first try, so in a lasting overload no wait is bounded. No test shows that tail.
- With the whole lab on one core and a cut at about its capacity, callers' longest waits were 4 to 27 s, against 7 to 27 s before. Run side by side, the result followed the core and not the build.
