# Thousands of gateways without routers could bury a store

**Found by** [the model of overload](../overload-limits.md#still-open).

**How it showed.** With 2,000 gateways and no routers, the queue in a small store's host grew for as long as an overload lasted. `init` accepted that layout.

**Cause.** No store can see that queue, and a gateway with one request in 4 s cannot measure it. Several rules had been tried in vain.

We ran the three failing cases in other layouts, with their bounds unchanged, on seed 1.

| Gateways | Full hosts | An ill host | A storm at a cut |
|---|---|---|---|
| 25, 50 or 60, without routers | passes | passes | passes |
| 100 | a queue of 0.7 s, for 0.5 | passes | 48% served, for 78% |
| 200 | 1.6 s | 2.3 s, for 1 | 46% |
| 2,000, with the sites' routers, or the hosts' too | passes | passes | passes |

**Fix.** `init` refuses over 60 gateways in sites without routers. The manual had asked for routers from "a few dozen".

**Cost, and what is left.** A cluster that has more already may keep them, or it could not renew its keys, nor add routers site by site. It is as exposed as before, so the tests `TestThousandsOfGateways…` are still expected to fail.
With only the sites' routers, 2,000 gateways serve 71% as a storm begins, for an aim of 90%.

**Tests.** `TestInitRefusesACrowdOfGatewaysWithoutRouters` and `TestNoLayoutThatInitAcceptsBuriesAStore`.
