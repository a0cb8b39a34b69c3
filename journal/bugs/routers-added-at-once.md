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

## The turn forgot which router was ready

That test failed now and then on a busy machine, with a 504 after 178 ms, just as a gateway turned. Both new routers had been refused by the stores for 2 s, and so took their site for cut off.
One connected, and said that it was ready. The gateway turned, and began knowing nothing of either. If the other then answered first, it was the best router known, and the gateway let all its callers go.

The turn now begins with the router that caused it. **Test:** `TestAGatewayThatTurnsToRoutersBeginsWithTheOneThatWasReady`, which has that order of answers. The logs do not show the order, so it is an inference.
A concentrator that answers first, while the stores still refuse it, can have the same effect. That has not been seen.
