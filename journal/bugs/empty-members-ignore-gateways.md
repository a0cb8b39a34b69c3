# On empty members, `recover` loses writes that gateways know of, with no warning

**Found by** an independent tester of [the wait for gateways' epochs](stale-site-reopens.md).

**How it showed.** After a failover, the stores of two sites came back on old folders, and the members on empty ones. The cells stopped. But the `recover` that `status` advised warned of no loss, and 253 cells reopened without deposits that the true folders still had.

**Cause.** A cell with no record is not marked as unconfirmed, so empty members never compare the gateways' epochs with the stores'.

**Options.** None has been tried.

**Fix.** **None yet.**

**Cost.** None.

**Tests.** `TestARecoveryOnEmptyFoldersWarnsIfAGatewayKnowsMore` is expected to fail.
