# A stale fifth member vouched for four restored ones

**Found by** the project's own review, which listed it as not covered; an independent tester of the controller showed it on ee73f9b.

**How it showed.** The fifth member was cut off just after the others' backups were taken. When those were restored it answered their boots, so no record was doubted. Two sites acknowledged writes in one epoch.

**Cause.** Having stayed alive was taken as proof of being current. It had been kept so that a restart of four would wait for nothing.

**Fix.** Only three running members continue a history; see [histories](../histories.md). The price is that very wait.

**Tests.** `TestAMemberThatWasCutOffDoesNotVouchForBackups`; the drill `stale-fifth-member`, in which ee73f9b doubts nothing.
