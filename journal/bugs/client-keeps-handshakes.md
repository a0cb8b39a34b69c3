# The Go client kept every connection to a frozen gateway

**Found by** an independent tester of the clients. With one of two HTTPS gateways frozen, a caller went from 24 open files to 880, and kept them. No call failed.

**Cause.** The gateway's kernel still accepts connections. `net/http` lets a dial outlive the request that began it, and the client set no limit on the TLS handshake. The commands' client already had one.

**Fix.** A handshake may take as long as an attempt. A shorter limit would fail callers whom a full gateway keeps waiting. It costs nothing.

**Test:** `TestAHandshakeWithAFrozenGatewayEndsWithItsAttempt`.
