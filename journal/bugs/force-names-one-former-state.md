# A force named only one former state, and perhaps one that was gone

**Found by** an independent tester who read [the fix for former states](force-ignores-former-state.md). Each lead was then shown by a test, and not on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Three stores had former states, and a force named the latest. Had that failed its audit, the operator would have gone on without the other two | A state is audited only as it is revived, so the controller cannot tell which will do | The refusal, the warning and `status` list them all, latest first |
| A snapshot replaced a damaged state, which was set aside in place of an older one. Until a restart the store still offered the older | Only an erasure noted the last entry | It is noted where a state is set aside, by whatever path |

Auditing former states in the background was rejected by argument: it reads whole copies that are hardly ever needed.

**Cost.** None.

**Tests.** `TestAForceNamesEveryFormerStateThatWouldLoseLess` and `TestADamagedStateThatASnapshotReplacesBecomesTheFormerOne`.
