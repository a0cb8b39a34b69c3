# A store whose clock ran slow was taken for a slow store

**Found by** an independent tester of the record of requests.

**How it showed.** A store's monotonic clock ran at 0.98 of the others', where the guarantees allow 0.9. In a cluster that was all but idle, it was found `store_slow`.

**Cause.** A member sees a queue outside a store by how much later its beats arrive than they used to. It allowed for clocks that part by one in 1,000, and let the rest fade over 30 s. A clock that loses 2% thus seemed to be a standing queue of 0.57 s.
The simulator's clocks do drift, but its beats were stamped with the true time, on the grounds that no real clock drifts so. A time daemon that corrects a large error can do just that.

| Option | Verdict |
|---|---|
| Allow for one in ten | A real queue of 400 ms would fade before the 1.5 s of a verdict |
| Learn each clock's rate | A correction begins and ends at any time |
| **Count only lateness that comes on faster than clocks can part** | Built. The others were only argued |

**Fix.** Lateness has a ceiling, which only a rise of over one in ten can lift. The ceiling falls as the queue drains, so that a slow clock cannot fill what a brief delay has left.

**Cost.** A queue outside the process that grows by under 100 ms a second no longer shows in the beats. The waits that the store reports itself, and its pairs' delays, still count.

**Test.** `TestAStoreIsNotTakenForSlowBecauseItsClockIs`. The simulator's beats now carry each store's own clock. On processes, at rates of 0.98 and 0.9, the store kept all 102 of its pairs.
