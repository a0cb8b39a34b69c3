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

## On processes it is not cured

The tester's case was run on four cores of a busy machine, whose capacity differed twofold between these runs. So they show no more than that the storm still outlasts its surge.

| Build | Capacity | Stores' work that reached a caller | Failed from 3 s after the surge, in seconds of the usual load |
|---|---|---|---|
| ee73f9b | 10,847/s | 59% | 51, and it never ended |
| With both fixes | 5,549/s | 55% | 20, and it had nearly ended after 11 s |

On slower cores both the kept design (31%) and the routers' own refusal (22%) collapsed, and in the latter run cells were moved meanwhile. The model's stores spend no time on a request after taking it, and its gateways
are never short of a core. Either may be what it misses.

**Cost:** while others hang up, a patient caller's queued request may be sent twice, and wait about 0.5 s more. Distance may hide a real queue of its own length for a few seconds.

**Tests:** `TestAStormEndsWithItsSurge`, `TestACallerWhoStaysIsNotRefusedForOthersWhoLeft`. It is [not wholly fixed](overload-limits.md).
