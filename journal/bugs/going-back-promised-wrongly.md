# Two ways in which the way back was not as promised

Both were found by aiming faults at the [cluster's version](../cluster-version.md).

**`init` took it away before a finalize.** It wrote a token's `tenant`, `accounts`, `rate` or `expires` for a cluster at version 1. b12e7723 refuses such a `cluster.yaml`, so no node could have gone back. `init` now refuses those keys until then, as it does `backup`.

**`upgrade status` offered it after one.** With all five members on empty disks, it said version 1 and "any node can go back", though all ten folders were stamped with 2. It read the log, which gets the version again only after `recover`. It now reads the member's stamp too.

**Tests.** `TestInitWritesNoNewKeyUntilTheUpgradeIsFinalized`, and `TestMembersThatHaveLostTheirLogKeepTheVersionAndCommitItAgain`.
