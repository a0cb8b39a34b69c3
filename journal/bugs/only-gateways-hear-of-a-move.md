# A cell is closed if only its gateways hear of a move before the quorum is lost

**Open. Found** by an independent tester who read the code of [joint service](waits-without-a-controller.md#a-planned-move-that-loses-the-quorum). It was shown in the simulator, and not on processes.

**How it shows.** The members cannot reach the stores, commit a planned move, tell the gateways, and are all lost. The pair still serves in its old epoch. The gateways send to the next home, which has never heard of the plan,
so the cell takes no request through them until a member reaches a store. No answer is wrong.

**Cause.** Routes and records travel apart. Stores pass a record on to each other, but a route has no boot ids or base, so a gateway cannot carry it.

| Option (reasoned, none built) | Verdict |
|---|---|
| Go back to the earlier route when the pair still has it | The stores' fence keeps that safe. But a gateway would serve an epoch that it has called stale, against the promise that it rejects older ones |
| Give gateways the whole record | A store would act on a gateway's word, and each route would grow several times |
| Give gateways a plan's route only once one of its stores has reported the record | The likeliest. It delays early writes by a round trip, and every member and store that passes routes on would have to keep two |

**Test.** `TestACellOutlastsTheQuorumThoughOnlyGatewaysHeardOfItsMove` is expected to fail. `TestACellInAPlannedMoveOutlastsTheQuorum` is its control.
