# Each reload of the HAProxy example failed payments

**Found by** an independent tester of the edge.

**How it showed.** Evacuating and restoring a site caused 14 or 15 reloads, and 16 to 19 payments ended with a broken connection.

**Cause.** Every move changes the map, and every change reloads HAProxy. The old process closed its idle connections at once, under requests that were on their way.

**Fix.** `option idle-close-on-response`: the old process closes a connection only after an answer that says so. The tester's case then failed none of 31,884.

**Cost.** An old process lives until its idle connections are used or time out.

**Tests.** `TestHAProxyServesARequestThatCrossesAReload`.
`TestPlannedWorkFailsNoPaymentThroughTheEdge` evacuates a site and restarts each kind of node, while Go's, Node's and Java's own clients pay through the example. None of 21,113 payments failed. Without the option Node failed 9 and Java 5, and Go none, since it sends a keyed request again.

That test at first made HAProxy hang and abort at a third of its reloads. We suspected the example's socket for states. It was the test: Go made the inherited listener blocking at each start of a process.
