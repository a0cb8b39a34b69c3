# An empty cluster took the true one's place

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** `data_dir` was mistyped in the file of sites. `init` and `status` let that pass. After a power cut every member and store started on an empty folder and founded a new incarnation, and the gateways moved on to it. Accounts got 404, a key paid again, and `status --check` passed. Two sites of three that booted without their volumes did the same, and shut the third's true folder out.

**Cause.** Empty folders were taken for proof that a cluster is new. They are the absence of any proof.

**Fix.** A first boot needs `cellgate found`: see [the decision](../founding.md). Until then `status` has the outage `not_founded`, which names mounts and `data_dir` first. A running node whose file gives it another folder reports `reload_failed`, so `--safe-to-restart` fails before the restart.

**Cost.** One more command for a new cluster and for a restore. No format or message changes.

**Tests.** `TestEmptyFoldersServeNothingWithoutAnOperatorsWord`, `TestANodeReportsAFileThatGivesItAnotherDataFolder`, and the rule `needWord` in `spec/founding`.
