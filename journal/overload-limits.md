# The admission tests restored, and what still fails

Every test runs in all its shapes again, and those that had been weakened or dropped are back. With seed 1:

| Restored | Outcome |
|---|---|
| Ten pauses; waits under 1 s under a quota; slow spells at four times the load; a host's queue at 1.15 times and with 5 gateways; 175 hosts at a cut | Pass |
| 90% of a throttled host's whole capacity | Passes over 18 s. Over the first 6 s it is 89%, as the host happens to be stopped for so long that only 84% is left. That bound measured the draw |
| A hot cell beside an overload; a store that runs in bursts; impatient callers | Pass. The throttle's levels are gone, so these read the granter's limits, and count what the store is sent |
| A cell full of costly pages, with 200 gateways | Failed, with 3 of other cells' requests refused. Fixed |
| Starved stores behind routers, for patient callers | Just under 90% at first, and 91% after [the fixes for storms](bug-storm-outlasts-surge.md) |
| 2,000 gateways without routers, in four tests | **Fail** |

**The hot cell.** Once one cell had kept a gateway's queue stale for 3 s, every cell's requests were refused after 100 ms. Now only that cell's are, unless over three cells are stale.

## Still open

Each has a test in `internal/admission/known_test.go`, unless it is said to be elsewhere.

- **2,000 gateways without routers.** Each has a least window of three, and hears of a limit only when it is answered. A host of 500 requests/s is buried for good, with a queue of over a minute.
  Stores of 2,000/s serve 66% at four times the load, and a few dozen requests fail 10 s later. The throttle passed because each reply carried every store's level. Nothing new was tried.
- **Stores that wait 100 ms or more for a core.** [Two fixes](bug-storm-outlasts-surge.md) end most storms there in the model, but not on processes. But a delay is known for distance only after cuts have failed to shorten it, so callers
  are refused for the first seconds. With stores of 200/s, a third of the work is still for callers who have gone. A caller's retry also has no better chance than its first try, so no wait is bounded:
  on processes, with the fixes, 8 of 256 callers still went over 30 s without a write. No test shows that tail.
- **A hot cell on a throttled host.** The fix above took other cells' refusals from 545 to 187, and their p99 still doubles. The queue is in the host, where the store cannot see whose it is.
- **A host that fills with requests is failed over** (`internal/controller/failover`). Its store gets little CPU time, which is [how a slow store is told](slow-stores.md). Nothing was tried:
  to tell the two apart, a store would have to report the kernel's time for its own packets. The lab's 129 false moves had [another cause](aggregated-beats.md#the-false-deaths-in-a-full-lab-were-its-networks).
