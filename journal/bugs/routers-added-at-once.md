# Requests can fail if routers are added out of order

**Found by** the drill `add-routers`, in a run of all drills on de0985a: 136 requests failed at one site, and no answer was wrong. Run alone, it then failed 0 times of 6 on 5cc7133, and 1 of 6 on ee73f9b.

**Cause, from the logs.** The lab writes every node's file at once. The new routers dialled 1.6 s before the stores had read theirs, and were refused. Gateways and stores then reloaded within 35 ms of each other.
So the gateways turned to routers that were probably still waiting to dial again, which takes up to 500 ms, and began to refuse requests 400 ms later.

**Not fixed.** The manual's order, stores first and gateways last, leaves no such moment. A gateway could keep its direct way until a router reports that it reaches the stores, which would make any order safe. That was not built, and the drill, which shows it only now and then, is its only test.
