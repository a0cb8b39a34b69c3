# Storms that outlast their surge

**The problem.** Failures should end within 3 s of a surge. With the reference mix they sometimes last 5 to 7 s. And with callers of 0.5 s, behind routers, only 46 to 64% of what starved stores answered reached a caller.
These have two causes, and a third bug showed on the way. [Later work](bugs/storm-sustains-itself.md) mended the first and the third.

**Method.** A trial build [traced each store](surges.md). The machine's speed swung twofold within a run, so the runs here show mechanisms and do not compare builds. Only the tests checked the answers.

## Slow commits, and no queue

Five stores share a core with nine busy loops. The usual load is 55% of the capacity, a surge quadruples it for 8 s, and callers hang up after 0.5 s and try five times.
We first blamed the gateways or the callers, but their cores were about half idle. The callers did run out of connections, which held the attempts near 45,000 a second.

| Five stores together | At the usual load | In the storm, and for 6 s after the surge |
|---|---|---|
| A round | 40 to 60 ms | 75 to 130 ms |
| Open writes | about 550 | about 1,300 |
| Reads that wait for a lease | mostly under 200 | 400 to 2,100 |
| The band, for writes and balances | none | under a tenth |

A store serves all that comes by taking larger batches, so no queue grows, and it sees no overload. Its commits then outlast the lease and the callers. Their repeats keep the batches large.
The gate does not bind either: its least bound is 480 writes for such a store, and each has about 270 open.

**The rig fails without any surge.** At the usual load, with a profiler running, four runs of 8 s had 1,440 to 11,530 time-outs. Over a third of the stores' CPU was outside their loops: beats 7%, Go's monitor thread 7%, syncs 5% and huge pages 3.5%.
No rule of admission can shorten a round that is mostly fixed costs.

| Tried, once each | Answers that reached a caller | Failures from 3 s after the surge |
|---|---|---|
| Nothing (three runs) | 46, 64, 63% | 185,490; 97,566; 91,779 |
| Repeats above a tenth are an overload, and shrink the gate | 73% | **392,225** |
| Reads are held to their share, as below | 38% | 79,843 |

The tight gate let through fewer writes than the usual load has, and the usual load's own time-outs kept it tight.
One run of 99a279d6 gave 74% and 152,698. `TestAStormOfHurriedCallersEndsOnStarvedStores` has twelve busy loops and a usual load of 70%, and failed three times in three.

## Full gateways beside full stores

With callers of 1 s and seven busy loops, four surges of the reference mix ended within 0.3 to 1.1 s. The cores of gateways and callers were 70 to 93% busy.
Four more, with the rule below, kept those cores 92 to 99% busy, and their failures lasted 3.6 to over 7 s. In the one that was traced, an answered write then took up to 1.8 s, of which about 0.6 was in the store.
So even refusals came after the hang-up, each try cost a new connection, and the usual load tried three times kept both ends full.

With the gateways on the stores' core, that needs no trial rule: one such surge served 43% of the capacity, and failed for 6.5 s afterwards. With the gateways of 99a279d6, two of three served 92 and 100% and ended in time, and the third did not end in time.
So that it always fails, `TestAStormEndsThoughGatewaysAreFullToo` has a usual load of 85% and callers of 0.7 s, some of whom time out before the surge too.
Callers who use HTTP/2 or heed `Retry-After` should avoid it, but that was not run.

## Payments do not come first

In those four quick surges the stores served 158 to 242% of their capacity, but nearly all of it was balances. The band for writes was 35 to 70%, that for balances mostly nothing, and writes fell from 20% of the answers to 5 to 9%.

Writes keep their turn while they wait at the gate, but not while their lane is empty, and the band holds the lane near empty. Reads then take whole turns. Those slow the commits, the gate lets fewer writes in, and the band follows.
That is from reading, and `TestPaymentsComeFirstOnAStarvedStore` gives writes 45% of the cost served with nothing but a queue and such turns.

We let a lane of shed writes keep its turn even when it is empty.

| Reads get | Served, % of capacity | Writes a second | Failures lasted, s |
|---|---|---|---|
| What writes leave (kept) | 242, 216, 158, 206 | 3,118; 2,332; 1,477; 2,203 | 0.3 to 1.1 |
| Their weight | 79, 121 | 1,792; 2,630 | 6.9, 3.6 |
| Twice their weight | 63, 92 | 974; 1,339 | 7.0, 5.0 |

Each refused read came back twice, which filled the gateways, so no more writes reached their callers. The rule may still gain where gateways have room. It would also need a floor for a worker that has no writes.

## Quicker steps do not end them

A starved store deals its cells to few workers. The others stop taking turns, and the shedder waits for them, so it sets the band each 400 ms and not each 100. We guessed that this prolonged the storms, and had it wait only for workers in use.
Each build ran four times in turn, with each case on eight cores of its own. Every answer was right.

| Case | Served, % of capacity: 400 ms | 100 ms | Failures lasted, s: 400 ms | 100 ms |
|---|---|---|---|---|
| `surge` | 70, 71, 82, 78 | 38, 139, 79, 64 | 1.1, 1.1, 7.2, 1.1 | 8.0, 0.6, 0.7, 1.5 |
| `hurried-surge` | 41, 65, 69, 53 | 43, 46, 74, 40 | 7.9, 6.5, 3.8, 7.5 | 7.7, 7.9, 6.5, 7.4 |
| `reference-mix` | 81, 136, 133, 115 | 162, 120, 172, 105 | 4.0, 1.6, 1.3, 1.8 | 1.4, 3.9, 0.9, 2.0 |
| `TestAStormOfHurriedCallersEndsOnStarvedStores` | 8, 2, 14, 11 | 22, 9, 4, 7 | to the end | to the end |

Nothing was gained, and the hurried surge may be worse, so the change was not kept.
