# Members on backups let a removed store back in

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** A store was drained, retired and removed. The members then started on earlier backups, with the newest `cluster.yaml`. The removed machine was let in, and after `recover` it held 127 cells' ledgers.

**Cause.** A starting node took back any removed store that its routes named, so that it would [agree with the running nodes](../departed-machines.md#stores) after a mistaken `--remove-store`. A backup's routes so gave rights.

| Option | Verdict |
|---|---|
| Take stores back only from confirmed records | A store on an old folder cannot tell whether its routes are current. |
| Revoke the certificate at every removal | The store would still count in the topology, and be waited for. |
| Routes only put off the end of rights that this process has had from a file | Chosen. The others were only reasoned about. |

**Fix.** No node takes a store back. A member's unconfirmed records do not even keep one. `init` refuses to drop a running store with copies, which was the mistake that taking back softened.

**Cost.** If that mistake is made while no member answers, a node that restarts cannot reach the store until `--restore-store`. The running nodes report `reload_failed`, with that remedy.

**Tests.** `TestRoutesGiveARemovedStoreNoRightsBack`, which replaces the test that demanded the taking back, and `TestARunningStoreWithCopiesLeavesOnlyIfItIsRevoked`.
