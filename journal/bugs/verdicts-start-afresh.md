# Each election started the slower verdicts afresh

**Found by** reading, by an independent tester of the controller. It is the rest of [the crash loop](member-crash-loop.md).

**How it showed.** Against puppet stores with an election each second, a late path, a full store's late path and a plan with no progress were not given up in 40 s. With no elections they took 6, 16 and 3 s.

**Cause.** A member's boot costs an election. Only a leader timed paths and plans, and it dropped its waits, its evidence of lag and its setbacks at the end of each term.

| Option | Outcome |
|---|---|
| A leader keeps them for 30 s, and counts only time in office | The first fix: 5, 15 and 3 s with one winner. Members that won by turns each gathered their own evidence, and with two a late path took 9 s against 6 |
| The leader gossips its evidence | Rejected by argument: up to 256 watches in a message that goes every 20 ms, and a rule for which member's to believe |
| **Every member times paths and plans all along** | Chosen: 6, 16 and 3 s with two or four winners by turns, the same as with no elections |

The first guess was that followers could not do this, since members relay only the beats that the leader lacks. That matters only for a store that the follower does not hear. It therefore stops the clocks of such a store and
its cells, unless the leader has asked for those beats too, in which case the relays reach every member. Without that rule, a new leader that had long missed one store made 695 moves.

A follower reaches a verdict again and again until the leader acts, so noting one had to become idempotent: a failed plan now counts once, as its epoch ends. That also stops a leader whose proposal is lost in an election
from doubling its patience with the same plan.

**Cost.** A follower spends about a third of what the leader does on deciding. Setbacks now outlast a change of leader. No safety rule, message or format changes.
A move that is due during an election still waits for its end, and measurements of load still start afresh.

**Tests.** `TestElectionsDoNotStartTheSlowVerdictsAfresh`, `TestLeadersThatTakeTurnsDelayNoVerdict`, `TestFourLeadersByTurnsDelayNoneOfTheSlowVerdicts` and
`TestANewLeaderBlamesNoStoreForBeatsThatItMissedAsAFollower`, all against puppet stores.
