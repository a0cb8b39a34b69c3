# A restarted member cleared the alert for a stale backup

**Found by** an independent tester of the clients.

**How it showed.** The controller had no leader, so no cut came, and `CellgateBackupStale` fired. A member restarted, and the alert ended.

**Cause.** With no leader the rule takes the least of the members' ages. A member that has applied nothing since its start knows of no backup, and gives 0.

**Fix.** The rule leaves ages of 0 out. To drop the gauge on such a member would not help with nodes of an earlier release. If no member knows of the backup, `CellgateNoLeader` and `CellgateBackupOff` fire.

**Test:** the case of a stale backup in `examples/prometheus/alerts_test.yml` has such a member.
