# A longer route to one site gets other sites' requests refused

**Found by** an independent tester, a model.

**How it showed.** Under a mixed load, with BBR, 200 ms were added to all that one site received. From 30 s on, the other sites' gateways refused 20 to 25% of requests, in two runs of two, though the stores had room. It did not show with CUBIC, or with only deposits and balances.

**Cause.** Not confirmed. `admission.Path.tighten` zeroes the path's distance, which may keep it counted as full.

## Still open

If so, a path should learn its distance again while its store reports no queue.

It has no test, since it has shown only on real connections.
