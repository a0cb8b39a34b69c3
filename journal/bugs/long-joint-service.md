# A long joint service trimmed no log, and fed no spare

**Found by** an independent tester who read the code of [joint service](waits-without-a-controller.md#a-planned-move-that-loses-the-quorum).

**How it showed.** In the simulator the members are lost while a pair swaps roles. After five minutes of writes the pair has trimmed none of them, and the spare has none. A cell that was serving does both.
So the cell's log grows for as long as the controller is away, on top of the log's limit. If the spare is not in the next pair, the new writes have two copies. Both end with the move.

The tester also asked about the backup's cuts. Those need a leader, and a leader promotes a plan or gives it up within seconds, so joint service holds back none by itself.

**Cause.** Until a cell was serving, its copies kept all above the record's base, from which a next standby's tail starts. Only the controller raises that. A plan gave its spare no part.

| Option | Outcome at first |
|---|---|
| Trim whatever a plan has applied | Tried, in one line. The pair then trims, and 300 seeds of `TestUnfinishedPlans` pass. But it is unsafe by reading: a copy reports its plan's first entry in the log as the marker, and a promotion commits through that. After a trim it could be an entry that only the next home has |
| The same, with the marker kept in memory | Built, and not kept. The pair trims, and 12,000 walks of the model with that rule and 600 seeds of `TestUnfinishedPlans` pass. But a copy then reports a log that begins above its last entry, and a failed plan raises the base into entries that no promoted pair wrote. The model has neither, and members of ee73f9b read those reports in an upgrade. Trimming alone also puts the spare out of the log's reach |
| Feed the spare as a serving home does | Not built. A spare that is behind drops its log for a tail, and fetches no snapshot until the cell opens. It would also vote in a plan's disputes, which the model does not cover |

**Fix.** The second and third together, which [the model](../two-standbys.md#a-simpler-move) had since covered. Once a plan has committed jointly, its copies trim and its next home feeds the spare, as if the cell were serving.
That is only for a pair that has served (`joint-served`). Both are then complete and have every commit, so a failed plan may raise the base to any of them. A planned move of a serving cell is such a case. A cell whose standby was still filling keeps its log, as it did before the plan.

The model's `-joint-trims` is now part of `-joint`. 75,000 walks pass with it, with leaps, forces, disputes, damage and skipped logs.

**Cost.** Members that return may give such a plan up and make another, if they hear of its trimmed log before they hear its standby. A spare of 7952cbfe takes no part until the cell opens. No format changed.

**Tests.** `TestACellThatServesJointlyFeedsItsSpareAndTrims`, and `TestAPlanThatHasTrimmedItsMarkerOutlastsAFault`, of which 500 seeds pass.
