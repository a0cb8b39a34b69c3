# A cell was closed if only its gateways heard of a move before the quorum was lost

**Found** by an independent tester who read the code of [joint service](waits-without-a-controller.md#a-planned-move-that-loses-the-quorum). It was shown in the simulator, and not on processes.

**How it showed.** The members could not reach the stores, committed a planned move, told the gateways, and were all lost. The pair still served in its old epoch. The gateways sent to the next home, which had never heard of the plan,
so the cell took no request through them until a member reached a store. No answer was wrong. Writing the fix's test showed two more ways in: a mere change of spare, and a large site whose gateways take routes from stores that have no part in the cell.

**Cause.** Routes and records travel apart. Stores pass a record on to each other, but a route has no boot ids or base, so a gateway cannot carry it.

**Fix.** A gateway gets only routes whose record some store has, and a store that is asked in a later epoch finds that record.

- A member keeps giving out a cell's open or serving route until any store has reported a later epoch. The pair's own refusals tell gateways sooner.
- A copy whose requests have been ahead of it for 3 s asks every store that its routes name.

| Option | Verdict |
|---|---|
| Go back to the earlier route when the pair still has it | The stores' fence keeps that safe. But a gateway would serve an epoch that it has called stale, against the promise that it rejects older ones |
| Give gateways the whole record | A store would act on a gateway's word, and each route would grow several times |
| Have gateways subscribe only to stores | A site's one store would take its gateways' routes with it when it died |
| Hold routes back at stores too | Each would keep two tables, and know nothing of who has the record. Asking is less |
| Hold back a failover's route too | It would add up to a one-way trip to the main outage, by arithmetic. So a route goes at once if one of the old pair is taken for dead |

**What is left.** If that verdict is false, no store hears of the failover, and the members are then all lost, the old bug shows. So it does if the only store that heard holds no cell, or is lost too.

**Cost.** A member's route for `serving` or a new spare comes up to 200 ms later, with the next whole beat. A gateway that asks meanwhile is refused once, and learns it from the home.

**Tests.** `TestACellOutlastsTheQuorumThoughOnlyGatewaysHeardOfItsMove` and `TestACellOutlastsTheQuorumThoughOnlyOtherCellsStoresHeardOfItsMove`. The mutants are `route-withheld` and `asks-around`.
