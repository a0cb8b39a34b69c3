# A store of over 64 cores slept on a busy host

**Found by** an independent reader of the store, and shown on processes by an independent tester of strained clusters.

**How it showed.** Two stores with `GOMAXPROCS=96` beside a busy neighbour handled no message for 50 s, and 25 cells took no write while `status --check` passed.

**Cause.** The loops that should rest were counted from the cores, but a store starts at most 64. So all of them rested.

**Fix.** They are counted from the loops that run. That a store which does nothing looked healthy is a second bug, of the reports.

**Cost.** None.

**Tests.** `TestACrowdedStoreOfAnySizeKeepsALoopAwake`.
