# An application's codes could silence the alert on failing requests

**Found by** an independent tester of applications. It came with the limit of 256 codes in a gateway's metrics, and was never released.

Once an application had used 256 codes, the gateway's first `cell_unavailable` was counted as `other`. `CellgateRequestsFailing` matches four codes by name, so it could not fire.

**Fix.** The gateway's own failures have their labels from the start, outside the limit. Having the alert match `other` too would fire it for an application's ordinary refusals. It costs nothing.

**Test:** `TestAnApplicationsCodesDoNotCrowdOutTheGatewaysOwn`.
