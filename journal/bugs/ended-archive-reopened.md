# Members on old folders pruned an archive that had been ended

**Found by** an independent tester of the operator's tools.

**How it showed.** The backup was stopped, and started in a second place. All members then went back to copies of their folders from before that. The cluster wrote to the first archive again, and within 50 s, at a retention of 10 s, had deleted every cut that it had held. `status` found nothing, and `backup start` refused the second archive.

**Cause.** The archive recorded each retention, against just such members, but not its own end. And `start` knew only the archive before the members' last.

**Options.** The leader could write the mark as it leaves a place, which would cover callers of the admin API. But a `start` that fails puts the last setting back, and the leader cannot tell that in advance. A mark dated by the command's clock could sort before the setting, or after the next one. Members could refuse to write to an ended archive, but the cluster would then have no backup, and new cuts harm no old one.

**Fix.** `backup stop`, and a `start` elsewhere, record a retention without end, a microsecond after the setting that they end. While it is the latest, nothing expires, and `status` has `backup_unexpired` with the cause. An earlier release takes it for a long retention. `start` also accepts the archive that follows the members' last, if it is given `--retain`.

**Cost.** A `stop` or `start` waits up to 10 s more for a place that hangs. One that cannot be reached gets no mark, and the command says so.

**Tests.** `TestASettingThatGoesBackToAnEndedArchiveDeletesNothingAndSaysSo` and `TestCommandsMarkTheArchiveThatTheyEnd`.
