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

**Cost:** each time that the thin path is tried again, requests queue for about 2 s, so callers of under that can fail. A path is not left if every detour adds more than its queue does, about 150 ms.
Nor is a thin link to a site's *router*.

In the tester's case no request now fails.

**Tests:** `TestSendersLeaveAPathThatIsTooThin` (1,500 of 15,000 failed in a first form of it, and none after), `TestNoDetourIsTriedInAWideOverload`.
