# A cut that left no quorum cost sites their cells as it healed

**Found** by an independent reader of [the fix for waking members](members-wake.md).

**How it showed.** In the lab, three sites were cut off for 7 to 10 s and then healed together. In three runs, 231, 199 and 51 cells were failed over as `link_cut`, though their links were back within a second or so. No answer was wrong.

**Cause.** Connections close in such a cut, and each returns when it is next dialled. The quorum is back before the last of them, and two rules then judged at once:

1. The members' clocks ran again, and gave a silent site its usual 150 ms.
2. Homes reported standbys that had been silent for the whole cut, which is over the 5 s after which a pair is given up.

**Fix.** More than 1.5 s without a majority counts as a long stall, so each stream gets 3 s to connect. For those 3 s the leader gives up no pair for its silence alone.
That grace is renewed only after 3 s without it, or a quorum that came and went would keep a pair on a cut link.

| Tried | Outcome |
|---|---|
| Only the 3 s for streams | Its test passed, but the lab still moved 231 and 25 cells in two runs of five. No run had shown a false death: the second rule comes first |
| Those 3 s from the moment that the majority is lost | A member behind a one-way cut stopped reporting its links as cut for a time, which the trace `lag` showed |
| The leader's grace from the moment that the majority is back | 65 cells moved in the trace, on reports that came just before that moment |
| Both graces, the leader's from during the cut | No cell moved in three runs of the lab |

**Cost.** If a site or a link is still lost when a quorum returns, its cells move 3 s later than they did.

**Tests.** The trace `late_site`, in which 91 cells moved with only the first grace. `TestASiteThatConnectsLateAfterACutWithNoQuorumIsNotDead` and `TestASiteThatStaysCutAfterTheQuorumReturnsIsDead`.
