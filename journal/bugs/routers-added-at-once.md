# Requests failed if routers were added out of order

**Found by** the drill `add-routers`, in a run of all drills on de0985a: 136 requests failed at one site, and no answer was wrong. Run alone, it then failed 0 times of 6 on 5cc7133, and 1 of 6 on ee73f9b.

**Cause, from the logs.** The lab writes every node's file at once. The new routers dialled 1.6 s before the stores had read theirs, and were refused. Gateways and stores then reloaded within 35 ms of each other.
So the gateways turned to routers that were probably still waiting to dial again, which takes up to 500 ms, and began to refuse requests 400 ms later.

At first only the manual changed: stores first, gateways last. But the worst order is far worse than a moment: with the gateways' files first, no gateway of the site was ready until the routers ran.

| Option | Verdict |
|---|---|
| Go direct whenever no router answers | It brings the fan-in back just as the routers are overloaded |
| Turn at the first connection to a router | The stores may still refuse that router |
| **Go on directly until a new router says that it is ready** | Chosen. It happens once, and only to a node that was already direct |

**Fix.** The wire now owns the layout in force, so its peers and the routing change together. Until the turn it keeps both the stores and the routers, and the routing asks those at each pulse.

**The same mistake elsewhere.** A site's router that becomes a concentrator takes the same way. After the turn, a gateway waited a second for its host's router as if it had just started, and attempts that were under way to a store waited 750 ms to be sent again. Both waits are gone.

**Cost.** One small message a second to each new router, until the turn. A gateway that starts on the new file still needs the routers, and is not ready without them.

**Tests.** `TestRoutersAreAddedInTheWorstOrderWithNoFailedRequest`, which also demands that the gateways do turn.
