# On empty members, `recover` loses writes that gateways know of, with no warning

**Found by** an independent tester of [the wait for gateways' epochs](stale-site-reopens.md).

**How it showed.** After a failover, the stores of two sites came back on old folders, and the members on empty ones. The cells stopped. But the `recover` that `status` advised warned of no loss, and 253 cells reopened without deposits that the true folders still had.

**Cause.** A cell with no record is not marked as unconfirmed, so empty members never compare the gateways' epochs with the stores'.

We found two more ways to the same loss. Empty members vouched for the stores' table, so gateways forgot their routes after 3 s, and a second restart would have found no witness. And `recover` was accepted after 3.03 s, though gateways are given 4.

| Option | Verdict |
|---|---|
| Ask the gateways in `recover` alone | Not built. It leaves the first of those two. |
| Refuse the recovery | Not built. If the later folders are gone it is the only way on, as it is for members on backups. |
| **A state with no records confirms none** | Chosen. One condition governs both the comparison and the vouching. |

**Fix.** `ConfirmsNone` holds before the first records. So `status` says to restart the stores on their latest folders, and `recover` and its dry run warn. A recovery waits for gateways as a leap does.

**Cost.** `recover` is accepted 1 s later. Empty members know no store's process, so they also warn if only gateways had heard of a lost record, when nothing is lost.

**Tests.** `TestARecoveryOnEmptyFoldersWarnsIfAGatewayKnowsMore` and `TestARecoveryGivesGatewaysTimeToReport`. On processes, with a second restart after 12 s, 256 cells lost deposits unwarned before the fix. After it, both `status` and the first dry run that passed gave the warning.
