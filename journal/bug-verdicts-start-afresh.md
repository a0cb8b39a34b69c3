# Each election started the slower verdicts afresh

**Found by** reading, by an independent tester of the controller. It is the rest of [the crash loop](bug-member-crash-loop.md).

**How it showed.** Against puppet stores with an election each second, a late path, a full store's late path and a plan with no progress were not given up in 40 s. With no elections they took 6, 16 and 3 s.

**Cause.** A member's boot costs an election, and a leader dropped its waits, its evidence of lag and its setbacks at the end of each term.

| Option | Outcome |
|---|---|
| Keep them, and count the time between terms | Rejected by argument: only a leader is relayed the beats that it misses, so a store that is heard by relay would be given up at once |
| Every member weighs all paths and plans | It would also cover a change of leader, but followers lack those relays too. Not tried |
| **Keep them for 30 s, and count only time in office** | Chosen: 5, 15 and 3 s. Proposals and measurements of load are still dropped |

It costs a copy of 256 watches at an election. No safety rule, message or format changes.

**Left.** The time that the elections take is added. Members that win by turns each gather their own evidence: with two, the verdict on a late path took 9 s against 6, and a full store's may then pass 30 s
(`TestLeadersThatTakeTurnsDelayNoVerdict`, expected to fail).

**Test.** `TestElectionsDoNotStartTheSlowVerdictsAfresh`. It was not tried on real processes.
