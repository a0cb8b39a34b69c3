# The Go client opened hundreds of connections to one gateway

**Found by** an independent tester of the public interfaces.

**How it showed.** A new client at 2,000 reads a second, 90 ms from its gateway, opened 140 and 272 connections.

**Cause.** `net/http` dials for every request that finds no HTTP/2 connection ready.

**Options.** A limit of one connection for each host would also bind a host that speaks only HTTP/1.1, where each call needs its own.

**Fix.** A host's calls take their connections one at a time, and share a failure to connect. That stops once the host has answered with HTTP/1.1. The tester's case then opened 2.

**Cost.** Calls pass a gate one at a time until each has its connection.

**Tests.** `TestCallsShareADialAndItsFailure`, `TestCallsInHTTP1DoNotWaitForEachOther`.
