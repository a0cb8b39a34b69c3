# Gateways never left a path that was too thin

**Found** in the runs with faulty links, and shown by an independent tester: with 40 kbit/s between the gateways and one store, 28 to 36% of its requests failed for good. A dead path was left at once.

**Cause.** A path was judged only by silence, and the direct one was taken back whenever it answered.

| Option | Why not, or why |
|---|---|
| The controller fails the store over | It is sound, and serves whoever can reach it. One gateway's link would move everyone's cells |
| Race a probe on each path | Not built. The window keeps the thin path's queue near 150 ms, and a detour can add as much |
| **Try a detour with the requests themselves** | Kept |

A sender whose requests have queued for 1.5 s, behind a path whose credit is 70 ms late, goes through another store. If they queue there too it goes back, since the store's host is then what is full.
Either outcome holds for 30 s, doubling to 16 minutes. No trial is made while a store of another site has a limit: relaying would add to that overload.

**Cost:** each time that the thin path is tried again, requests queue for about 2 s, so callers of under that can fail. A store that alone is full may be reached through others for 2 s at those intervals.
A thin link to a site's *router* is not left.

**Tests:** `TestSendersLeaveAPathThatIsTooThin` (1,500 of 15,000 failed in a first form of it, and none after), `TestNoDetourIsTriedInAWideOverload`.
