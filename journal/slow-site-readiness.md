# Readiness at a slow site

**The problem.** With 500 ms and 5% loss on a site's links, the controller took its cells away, and the other sites were well. But its gateway failed 8 to 28% of its writes, and passed 225 of 228 checks of `/readyz`, so a balancer kept using it.

| Sign | Outcome |
|---|---|
| The gateway's share of failures | Not built. Closed cells or an overload raise it at every gateway. One that has been taken out has no requests, so it would come back and fail again |
| That share against the fleet's | Not built. It needs a new message down through members, stores and routers, and still flaps |
| Slow pings alone | Not built. A slow network would take out every gateway |
| **Slow pings, at a site that has lost its cells** | Kept |

The controller already compares the sites, and the routes show its verdict. Cells are always at two sites or more, so those stay ready whatever happens. A site that has cells sends no ping for this. Routers decide it for their gateways, and nothing new is on the wire.
Three slow rounds, 0.9 s apart, end readiness, and three quick ones bring it back. A 429 from such a gateway now also has `Cellgate-Ready: false`, so the Go client leaves it at once.

**Not covered:** a gateway whose own machine has a bad link, and a slow site that keeps its cells, as under a hold.

**Tests:** `TestAGatewayIsUnreadyOnlyWhileItsOwnSiteIsTheSlowOne`, and the drill `slow-site`.
