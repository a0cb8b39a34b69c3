# The admission tests restored, and what still fails

Every test runs in all its shapes again, and those that had been weakened or dropped are back. With seed 1:

| Restored | Outcome |
|---|---|
| Ten pauses; waits under 1 s under a quota; slow spells at four times the load; a host's queue at 1.15 times and with 5 gateways; 175 hosts at a cut | Pass |
| 90% of a throttled host's whole capacity | Passes over 18 s. Over the first 6 s it is 89%, as the host happens to be stopped for so long that only 84% is left. That bound measured the draw |
| A hot cell beside an overload; a store that runs in bursts; impatient callers | Pass. The throttle's levels are gone, so these read the granter's limits, and count what the store is sent |
| A cell full of costly pages, with 200 gateways | Failed, with 3 of other cells' requests refused. Fixed |
| Starved stores behind routers, for patient callers | Just under 90% at first, and 91% after [the fixes for storms](bugs/storm-outlasts-surge.md) |
| 2,000 gateways without routers, in four tests | **Fail** |

**The hot cell.** Once one cell had kept a gateway's queue stale for 3 s, every cell's requests were refused after 100 ms. Now only that cell's are, unless over three cells are stale.

## Other seeds

Several tests sit at their bounds. On 8ae91c7 the 44 quick tests ran with seeds 2 to 20, and the 13 slow ones with seeds 2 to 8. `TestOverloadIsHandledWhateverTheSeed` runs one failing seed of each of these.

| Test | Seeds that fail | How |
|---|---|---|
| `TestBacklogOfACutDrainsAtNearlyFullStores` | 13 of 19 | 1 to 5 requests fail, and once 150 |
| `TestSlightOverload` | 11 of 19 | 1 to 7 fail 3 s afterwards, through routers |
| `TestThrottledHostsServeCallersWhoHangUp` | 6 of 19 | 62 to 86% is served, for 90% |
| `TestStoresThatWaitLongForACoreRefuseNoLoadThatTheyCanCarry` | 2 of 19 | 6 and 22 fail |
| `TestFeebleStoreGoesOnServing` | 2 of 19 | About 155 a second are served, for 160 |
| `TestACallerWhoStaysIsNotRefusedForOthersWhoLeft` | 1 of 19 | 103 patient callers are refused |
| `TestBurstsAreNotRefused` | 1 of 19 | 9 fail at a reopening |
| `TestStarvedStoresServeAllThatTheyCan` | 1 of 19 | Just under 90% is served |
| `TestThrottledHostsServeAllThatTheyCan` | 1 of 19 | p99 is 1.2 s, for 1 |
| `TestThousandsOfGatewaysWithoutRoutersRecover` | 6 of 7 | Some fail 7 s afterwards |
| `TestStormAtACutEndsByItself` | 4 of 7 | With 2,000 gateways and callers of 250 ms, the storm lasts over 2 s |
| `TestAStormEndsWithItsSurge` | 5 of 7 | Some fail 3 s afterwards |
| `TestThrottledHostsShareAFullStore` | 2 of 7 | A host's queue passes 0.5 s, or 89% is served |
| `TestLastingOverloadIsShedAndEnds` | 2 of 7 | A store's wait is 104 ms, for 100 |

Stores that wait long for a core refuse because the length of their rounds is measured with much noise, 23 to 54 ms, and six times that is excused. A higher bound on the excuse changed nothing.
Letting the measure fall four times more slowly took the failures from 4 to 1 of 40 seeds. But throttled hosts then served 86% with the default seed, so it was not kept.

## Still open

These are of [the present design](shedding.md), and each has a test in `internal/admission/known_test.go`. The other sections are of 37f6551.

| Case | Outcome, and bound | In 37f6551 | Tried |
|---|---|---|---|
| 2,000 gateways, seconds 4 to 7 of a storm | about 73% [now](surges.md), for 90% | passed | The first refusals each cost half an answer, and come back as retries before the band has spread. Waiting for it to spread gave 58% for 47%, and rationing refusals 71%. More room for jerks lowered it again. While the backlog is refused, the budget follows what is left for serving, down to half, and is slow to return. No room for jerks while a backlog is deep gave 72%, and broke two other cases. Bands that last 3 to 6 s gave 57% |
| A store with 6% of a core, in slices of 4 ms | about 75%, for 90% | 95% | Each time it runs dry it sleeps through two slices. A reserve of 200 ms, served in order, gives 90 to 93%, but [fails callers of 0.5 s](shedding.md#refusing-less) |
| 2,000 gateways and full hosts (three tests) | buried | buried | A sender with one request in 4 s cannot measure a path. Nothing was tried: use routers |
| Throttled hosts, callers of 1 s | 42 to 89%, for 90% | failed 6 seeds of 19 | A path may hold 320 ms and a sender 600 before either is full, which is all of these callers' time. Half as much in the path gave 62 to 89%, and refused loads that fit at starved stores. [Four more changes](full-routers-and-hosts.md#throttled-hosts-in-the-model) gave 50 to 54% with the default seed |
| A hot cell on a throttled host | 500 to 1,200 of other cells' requests refused | 187 | Trimming the longest line first; 40 ms of room is less than one stop |
| A cut and a pause at hosts 95% busy | about 1,000 refused, for none | failed 13 seeds of 19, by a few | The backlog is over the default patience. Suppressing resends, equal shares and a longer look at its growth each left over 500 |
| A cut with callers who hang up after 250 ms | 70 to 78% from 2 s on, for 78%; it ends by 4 s | passed, but for 2,000 gateways on 4 seeds of 7 | Undeclared patience is taken for 1 s, so the queue must reach 0.6 s first |

## Open in 37f6551

Each has a test in `internal/admission/known_test.go`, unless it is said to be elsewhere.

- **2,000 gateways without routers.** Each has a least window of three, and hears of a limit only when it is answered. A host of 500 requests/s is buried for good, with a queue of over a minute.
  Stores of 2,000/s serve 66% at four times the load, and a few dozen requests fail 10 s later. The throttle passed because each reply carried every store's level. The least rate, one request in 2 s from each, is itself twice that host's capacity.
  Sharing 100 a second among the senders instead, with rests and grants as long as that needs, still let the queue pass 6 s at 1.15 times the load: an equal share drains nothing. With cuts below the share it peaked at 5.4 s after 30 s,
  against the test's 0.5 s, since a grant comes back through the same queue. Neither was kept. Telling every gateway at once would pass in the model only because credit costs a host nothing there.
- **Stores that wait 100 ms or more for a core** [waste work in a storm](bugs/storm-outlasts-surge.md#open-until-the-redesign) if they are very small.
- **A hot cell on a throttled host.** The fix above took other cells' refusals from 545 to 187, and their p99 still doubles. The queue is in the host, where the store cannot see whose it is.
  Charging that delay to a cell with over half of the work, from a third of the allowance and with a quarter of the usual floor, took the refusals from 93-1,440 to 9-97 over eight seeds, and p99 to 1.2 to 1.6 times.
  That still fails, and it would throttle a hot account for any delay of 40 ms that is no queue, so it was not kept.
