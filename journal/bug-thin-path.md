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

## Still open

**A new try is made with callers' requests.** Of callers who hang up at half a second, 11 fail at one try in the model, where 988 did. A much thinner path holds its first window longer, and so can fail more patient ones.
A probe cannot stand in, as it is too small to show whether the path can carry the load. The cure is to keep the detour while the direct path takes a growing share, which needs two windows for a store.
Test: `TestCallersOfHalfASecondOutlastANewTryOfAThinPath`.

**A thin link to a site's router is not left.** In the model, with two routers at the site, 8,101 requests fail in 40 s. No fix was built. A race does not carry over: two paths to a store share its host, so only the paths differ,
but a full router loses a race just as one behind a thin link does. Every gateway would then leave it at once, and fill the next. A gateway must first be able to tell the two apart.
Test: `TestGatewaysLeaveAThinLinkToARouter`.
