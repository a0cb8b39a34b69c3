# A router refused an idle store's requests for 100 s

**Found by** an independent tester of overload. A site was lost while its stores were full. After the failback one router let through one request in two seconds.

**Cause.** A router's granter moved only when a request was taken. The lost store's backlog was turned away and not taken, so the granter still thought that it had one.
The first request after the failback ran that old step with rates that had decayed to nothing, and was cut to the least rate. At that rate a step came every 2 s.

**Fix.** Each of the three is removed. A router steps its granters by the clock while they hold a limit. A sweep tells the granter what is left of the backlog, in stores too, where a
refused backlog had kept copying at its lowest pace. Waits that are over a second old cut nothing, which also covers a paused node. Each cell's limit had the same trap, and has the same fix.

Dropping the granter when a store's cells move was not tried: it would miss a hot cell that moves alone, and a backlog that times out.

**Cost:** twenty ticks a second in a router that is limiting. **Tests:** `TestLimitsOfALostStoreAreGoneWhenItReturns` (903 to 1,109 refused before, and none now), `TestARefusedBacklogHoldsNobodyBack`.
