# A gateway keeps a lost history's routes after `recover`

**Found by** an independent tester of [the wait for gateways' epochs](stale-site-reopens.md).

**How it showed.** Members and stores went back to old folders, and waited for `recover`. Meanwhile a gateway restarted, and then its routers. After the recovery it answered 503 for every cell, while `/readyz` and `status --check` passed. At the next power cut its epochs made all cells wait for another `recover`.

**Cause.** By a reading of the code, a gateway forgets only the routes that it learnt before the members' table began. It had learnt these from its router during the wait. That wait was 3 s, and now lasts until an operator acts. It is kept, since without it writes were lost.

It takes a lost history whose epochs are above the recovery's, as after two leaps.

| Option | Restarts during the wait | Restarts within 1.2 s of `recover` |
|---|---|---|
| None | 0 of 6 reads served | Not run |
| A member's table begins when its doubt ends | 6 of 6 | 0 of 6: routers keep lost routes for 3 s more |
| **That, and a router says how long it has had its routes** | 6 of 6 | 6 of 6 |

Those ran on processes. To count from each time that a member vouches again was not built: one that had merely lost its leader would pass for a new history.

**Fix.** Both. `Routes.Unchanged` lets a gateway date a route as its router does, so it gives the route up when the router would have.

**Cost.** One byte in most `Routes`, and up to 8 in a router's whole table. A router of an earlier release gives no date, and leaves those 3 s open.

**Tests.** `TestATablesAgeLeavesOutTheWaitForARecovery` and `TestARouteFromARouterIsAsOldAsItWasThere`.
