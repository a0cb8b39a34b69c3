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

**Other seeds.** Several tests sit at their bounds. Among seeds 2 to 5 these fail at least once, with and without the signal of long rounds: the cut at 95% load, a slight overload through routers, two with 2,000 gateways,
throttled hosts with hang-ups, and the patient caller among hurried ones.

## Still open

Each has a test in `internal/admission/known_test.go`, unless it is said to be elsewhere.

- **2,000 gateways without routers.** Each has a least window of three, and hears of a limit only when it is answered. A host of 500 requests/s is buried for good, with a queue of over a minute.
  Stores of 2,000/s serve 66% at four times the load, and a few dozen requests fail 10 s later. The throttle passed because each reply carried every store's level. The least rate, one request in 2 s from each, is itself twice that host's capacity.
  Sharing 100 a second among the senders instead, with rests and grants as long as that needs, still let the queue pass 6 s at 1.15 times the load: an equal share drains nothing. With cuts below the share it peaked at 5.4 s after 30 s,
  against the test's 0.5 s, since a grant comes back through the same queue. Neither was kept. Telling every gateway at once would pass in the model only because credit costs a host nothing there.
- **Stores that wait 100 ms or more for a core** [waste work in a storm](bug-storm-outlasts-surge.md#still-open) if they are very small.
- **A hot cell on a throttled host.** The fix above took other cells' refusals from 545 to 187, and their p99 still doubles. The queue is in the host, where the store cannot see whose it is.
  Charging that delay to a cell with over half of the work, from a third of the allowance and with a quarter of the usual floor, took the refusals from 93-1,440 to 9-97 over eight seeds, and p99 to 1.2 to 1.6 times.
  That still fails, and it would throttle a hot account for any delay of 40 ms that is no queue, so it was not kept.
