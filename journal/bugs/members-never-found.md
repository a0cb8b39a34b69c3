# Restarted members could stay without a leader for ever

**Found by** an independent tester of [histories](../histories.md), minutes after that change. No release had it.

| Faults | Cause |
|---|---|
| Links of 3 Mbit/s, and all five restart. No leader in 93 s; ee73f9b took 17 s | Each answer and each offer carried a whole log, of 370 KB. The founder gave up after 1 s, and every new boot sent all the logs again |
| A site down, one link cut, and two members restart | One survivor heard too few to leave its history, and the other three were one short of a founding |
| One site loses large packets, and two other members restart | The third running member could not send its log, so they could not join; and it counted towards a quorum, so nobody left |

**Fix.** An answer now gives only how far a log goes, and a booting member fetches one log that goes as far as three answers. A member offers only its own log as the seed, and names it by its last entry, so those that hold it need no transfer.
One that must fetch says so in its hellos, and the founder waits for it. Three booting members are enough, as the proof had always allowed; a fourth must still answer, so that one spoilt disk loses no record.

Doubling the timers at each failed founding was rejected by argument: it would still send twenty logs where none is needed, and would not cure the third case.

**What went wrong on the way.** Support for a seed was counted by index alone. Once a lesser log may offer, a long tail from an old term could then outrank a shorter log with a later commit. It is now counted by term and index.
And a member offered at once when a better log's holder changed from running to booting; each new answer now starts the turns again.

**Test.** `TestMembersThatRestartUnderBadLinksGetGoing`.
