# Gateways never left a path that was too thin

**Found** in the runs with faulty links, and shown by an independent tester: with 40 kbit/s between the gateways and one store, 28 to 36% of its requests failed for good. A dead path was left at once.

**Cause.** A path was judged only by silence, and the direct one was taken back whenever it answered.

| Option | Why not, or why |
|---|---|
| The controller fails the store over | It is sound, and serves whoever can reach it. One gateway's link would move everyone's cells |
| Try a detour with the requests themselves | Built. It cured the thin path, but a store that alone was full lost capacity to the trials: four tests failed, one at 65% of capacity |
| **Race a probe on each path, and take a detour that wins** | Kept. A full host delays them all |

A sender races when its requests have queued for 1.5 s behind a path whose credit is 70 ms late. The direct path is then shunned for 30 s, doubling to 16 minutes, unless requests queue on the detour too.
There is no race while a store of another site has a limit: relaying would add to that overload.

For 10 s after a shun the path is on trial, and is raced as soon as its credit is late. At first each new try waited the whole 1.5 s, and in the model 626 and 873 requests of callers who hang up at 1 s failed. Now none do.

**Cost:** a path is not left if every detour adds more than its queue does, about 150 ms.

In the tester's case no request now fails.

**Tests:** `TestSendersLeaveAPathThatIsTooThin` (1,500 of 15,000 failed in a first form of it, and none after), `TestCallersOfASecondOutlastANewTryOfAThinPath`, `TestNoDetourIsTriedInAWideOverload`.

## A new try was made with callers' requests

Of callers who hang up at half a second, 11 failed at each try in the model. On processes, with 40 kbit/s and 150 deposits a second, 67 took over 0.5 s at the try, and one 1.2 s. A probe is too small to show whether a path carries the load.

| Option | Verdict |
|---|---|
| Keep the detour while the direct path takes a growing share | Not built. It needs two windows for a store, and some callers still find the limit |
| In a shun's last 1.5 s, copy each request to the direct path as a question of epoch zero | Cured the try. But the questions queued at the store, and doubled its senders. Once the path was mended, 44 and 186 failed at a store that was 70% busy |
| **Copy each as a dummy that the next hop refuses on reading it, for 1 s, and give shuns jitter (kept)** | None fail in either case. On processes the longest request through the try took 0.30 s |

Dummies stop, and the usual race is run, once they lag the detour's own requests by 70 ms. A store of ee73f9b takes one for a question, and refuses it from its queue.

**Cost:** a second of refusals at the end of each shun. A dummy's answer is small, so a path that only long pages overfill is still found by the trial.

**Tests:** `TestCallersOfHalfASecondOutlastANewTryOfAThinPath`, `TestAMendedPathIsTakenBack`.

## A thin link to a site's router was not left

In the model 8,101 requests failed in 40 s. On processes, with 40 kbit/s to one of two routers, 60% of 300 deposits a second failed for good. In two runs none now failed.
From 5 s into the fault none took over 0.5 s in one. In the other 17 took up to 0.73 s, at about the time of a new try, and the cause was not traced.

The timing of races, shuns, rehearsals and trials is shared with the paths to stores. The detour is another of the site's routers, and the usual one's probe has 50 ms' start.
The difficulty is that a full router loses a race too. In the table one router is 1.5 times slower than the other, and four gateways' callers hang up at 1 s. Each entry is the percentage served of what could be, at 0.9, 1.2 and 2.5 times the two's capacity.

| Design | Leaving | Never leaving |
|---|---|---|
| One store at a time, to a router with no limit, and back in the same way once it has one | 97, 85, 75 | 93, 98, 92 |
| All back once the rival has a limit, which counts for 10 s. Four seeds | 97, 90, 79 | 92, 99, 93 |
| **And a router with a limit is left only by a lone sender (kept).** Smaller routers | 92, 97, 89 | 92, 97, 89 |
| The same, with one gateway. Two seeds | 96, 92, 76 | 93, 97, 87 |

At first a link that came back had a new connection's window, and those buried a router that was three times slower: 95% of one router's capacity was served, for 133%. A link now keeps its round trip when it moves.

**Cost:** a lone sender that overloads two unequal routers gets less from them: the last row, and 56% for 84% with callers of 0.5 s at 2.5 times. It would need routers that are much weaker than itself.

**Tests:** `TestGatewaysLeaveAThinLinkToARouter`, `TestOneSendersThinLinkToARouterIsLeftUntilItIsMended`, `TestSendersLeaveARouterToWhichAllTheirLinksAreThin`, and `TestUnequalRoutersAreBothKeptBusy`, which fails if senders leave at will.

## A light load never left a thin path

**Found** by an independent tester, on processes. A gateway sent 20 deposits a second to one store over 12 kbit/s. From 10 s on, 70 to 100% failed for good, with no detour. At 200 a second the path was left in 3 s.
With two routers, a thin one's last store stayed on it in the same way. The first fix had this gap from the start.

**Cause.** Only requests that queued in the sender began a race. A window forgets a request after a second, so it lets its size through each second though none is answered: 30 to 55 writes, with two gateways a site.
Below that rate the queue was all in the socket. A forgotten request was not measured, and the store was not silent, as answers trickled in.

| Option | Verdict |
|---|---|
| Race when an attempt is sent again | Not built. The wait before that grows with the latency, so it is longest where the path is worst |
| Race when the window forgets a request | Not built. A paused store would be raced too, and any path might win when it wakes |
| **Count an answer to a forgotten request as lateness (kept)** | After 1.5 s of such answers the usual race is run. They show that the next hop is alive, and over a second behind |

On processes none of the tester's deposits now fail, and the longest takes 2.8 s. With routers, one of 22,700 failed as the fault began, and none later.
In the model, 48 cases of 10 or 20 requests a second a store and links of 9 to 18 messages a second were run for a minute. Seven still had failures after 15 s before the change, and none has now.

**Cost:** two comparisons for each returned credit, on a healthy path. A store that is itself over a second late is raced by each sender every 1.5 s, with four probes. If its path was being shunned, that shun ends.
A light load that waits under a second in the path, or gets fewer than two answers a second, still begins no race.

**Tests:** `TestAThinPathIsLeftUnderALightLoad` (318 and 113 failed before), `TestASlowStoreIsNotTakenForAThinPath`.

## Open until the redesign

This was so in 37f6551. [Shedding by bands](../shedding.md) has since replaced the law, and the tests named here pass.

**If the links of all of several senders to a router are thin, it may take itself for full.** It sets a limit if about eight requests for one store are late, and is then not left, though the other is idle.
In the model 5,574 requests fail in 5 s. Leaving it cures that, at the price in the table's first two rows. Test: `TestSendersLeaveARouterToWhichAllTheirLinksAreSomewhatThin`.
