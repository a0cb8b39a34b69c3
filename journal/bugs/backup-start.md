# `backup start` and `stop` that lost a place or the last writes

Found by an independent tester of the backups, the first by a run and most others by reading.

| What happened | Cause | Fix |
|---|---|---|
| Two clusters started on one place a second apart both succeeded | An archive with only its label was taken for abandoned, and relabelled | No relabelling. `Create` leaves a claim, lists, and gives way to any other claim or label. A conditional write would do, but not every S3 server has one. The leader reads the label before each manifest. |
| A start to a place that the nodes could not use replaced the working setting, and the old place was then refused | Only the last archive can be continued | The command puts the last setting back, and removes the archive that it made. |
| A start while the folder was unmounted made a new archive beneath the mount | The place looked empty | Refused while the backup is on there. |
| A mistyped place that *worked* ended the running archive for good | Nothing showed that it had been this cluster's | The new label names the archive that it follows, and `start` may go back to that one. To refuse a start without a `stop` would have put a gap in every move to a new place. |
| `stop` left the last second or two out | It did not wait | It waits up to 10 s for a cut, or warns. |
| After 17 minutes of a hung folder, a sound one failed too | Sixteen slots for blocked calls were shared by all folders | Each folder has its own, and leaving a place cancels the work there. |
| `cellgate backup TYPO` exited with 0 | Cobra answers with help | It uses `commandGroup`, as the other groups do. |

**Cost:** a start that is killed between its label and its setting leaves a label, which must be removed by hand. Two rival starts may both be refused. Going back needs the later archive's label, so go back before removing it.
A label that an earlier release wrote names none.

**Tests:** `TestOperatorsMistakes`, `TestBackupGoesBackToTheArchiveThatAMistypedStartEnded`, `TestFolder/rivals` and `TestS3/rivals`, `TestHungFolderHoldsUpNoOther`, `TestFaultsOfTheArchive`.
