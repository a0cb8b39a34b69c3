# Members on empty folders erase the records of those that return one by one

**Found by** an independent tester of the fixes.

**How it showed.** Every machine started without its volume, and nobody ran `found`. Each node was then restarted on its true folder, 6 s apart. All cells stayed closed until `recover`, and the backup was off afterwards. No write was lost.

**Cause.** Only the first records await the operator's word. Empty members still begin a history, and a member that boots joins the running history as if it had no disk.

| Option | Verdict |
|---|---|
| A member with an incarnation refuses a history without one | No use: empty members take the incarnation from the first true node that greets them |
| Empty members leave their history as soon as one true log greets them | Not built. That log may be behind, and would replace four better ones |
| A member with a committed command joins no history without any | The model refutes it alone: a founding may still take an empty log for its seed |
| That, and such a barren log is a founding's last choice | Passed its model and tests, and lost writes |
| That, and two more rules | Chosen |

An independent tester found the loss before it landed, by letting one site die first, and leaving each node down for 6 s. That site's two old logs then seeded the founding, and 171 cells lost writes, where they had only stayed closed. The model had taken all true logs for equal.

**Fix.** [The leap that lost the writes](stale-site-reopens.md) now waits. That alone would leave the old logs to replace three better ones. So members that have run in a barren history do not found on one or two true logs until the fifth has answered (`consensus/barren.go`).
The first two true members wait. When the third is back, the next history begins from their logs.
At first any barren log caused that wait. `TestRandomFaults` then stopped in three runs, so it now takes two, from a history that the true logs never knew. The simulator showed that a log which has only fallen behind must not count as a lost disk either.

**Cost.** One flag in the members' packets. A member of an earlier release sends none, and is joined as before. If only one or two true folders are left and the fifth member is gone, it must be started on an empty one.

**Limit.** An operator's command in the empty history, such as `recover` or `store retire`, makes it the cluster's, and the waiting members then join it. Old logs can still seed the founding if a third member restarts without its volume. Either loses settings, as before, so the remedy still says to stop every member first.

**Tests.** `TestTrueFoldersThatReturnOneByOneKeepTheirRecords`, `TestTwoOldFoldersSeedNoFoundingWhileAThirdIsPutBack`, `TestOneTrueFolderSeedsAFoundingAmongFourEmptyOnes` and `TestAMemberThatStayedOutOfAnEmptyHistoryJoinsItAfterARecovery`. In the model, `TestNoBarrenHistoryErasesATrueFolder` and `TestNoOldLogSeedsAFoundingAsTrueFoldersReturn`.
