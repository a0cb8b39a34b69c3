# A gateway's planned stop failed Java's payments

**Found by** an independent tester of the edge.

**How it showed.** Restarting three gateways in turn gave 28 to 32 `GOAWAY received` errors to callers on JDK 17 who followed `/readyz`. Those deposits had been made.

**Cause.** A draining gateway sent `GOAWAY` with its first answer. That is legal, but this client fails every open stream at any `GOAWAY`.

**Fix.** `GOAWAY` waits for the end of the drain, by when callers who follow `/readyz` have left.

**Cost.** An HTTP/2 caller who ignores readiness stays until the drain ends.

**Tests.** `TestADrainingGatewayLeavesCallersTimeToGoBeforeAnyGoAway`.
