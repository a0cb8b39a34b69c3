# A failed force's marker beat two whole disks

An independent tester of the stores found it, in the fix for [two old disks](two-old-disks.md). Under ee73f9b a force onto a stale spare failed, and left its marker there, at 8/9. The pair's logs ended at 5/13.
After the upgrade and `stop`, all three started on their own disks. The cell opened on the spare's log, and five of six acknowledged deposits were gone without a trace.

**Cause.** A third copy was taken if its last entry was later than the pair's. Logs are compared by epoch first, which is right only where each plan began from all that was acknowledged.
A force, or a plan on two old disks, does not.

| Option | Verdict |
|---|---|
| Hold the third copy to the floor, or to the pair's length | Not enough. Early writes above the marker make such a log as long as any. |
| Take it only if it ends in the same epoch | Safe for whole disks, but a change of spare begins an epoch too, so two old disks would win more often. |
| Wait for an operator if it ends in a later epoch | A power loss in the middle of a planned move would close the cell. |
| Take it only if it holds the pair's last entry | Chosen. If it does not, it left the pair's history earlier, and the pair has all of that history that it has. |

A report could not show that, so it gains `Ends`: where each epoch ends among the entries not yet applied. That is usually none, and one byte. A store of ee73f9b sends none, and is then taken only if it ends in the
same epoch or has applied as far as the pair's end. Two third copies are compared by the same rule. The model's `later-copy` has the same condition.

**Tests.** `TestLogSourceRule` and `TestReportTellsWhereUnappliedEpochsEnd`.
