# A gateway keeps a lost history's routes after `recover`

**Found by** an independent tester of [the wait for gateways' epochs](stale-site-reopens.md).

**How it showed.** Members and stores went back to old folders, and waited for `recover`. Meanwhile a gateway restarted, and then its routers. After the recovery it answered 503 for every cell, while `/readyz` and `status --check` passed. At the next power cut its epochs made all cells wait for another `recover`.

**Cause.** By a reading of the code, a gateway forgets only the routes that it learnt before the members' table began. It had learnt these from its router during the wait. That wait was 3 s, and now lasts until an operator acts. It is kept, since without it writes were lost.

**Options.** The table's age could count from when the members begin to vouch for it. That has not been tried.

**Fix.** **None yet.**

**Cost.** None.

**Tests.** `TestATablesAgeLeavesOutTheWaitForARecovery` is expected to fail. It shows that cause, and runs no gateway.
