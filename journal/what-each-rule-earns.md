# What each rule of admission earns

**The question.** Overload control has grown rule by rule. Which could go? And does a storm end within 3 s where stores are not starved?

## Each rule switched off

A trial build of 9ef90637 had a switch for each of 21 rules of package `admission`. Each ran the package's quick tests, and those that passed then ran the long ones, with seed 1. One long test tries further seeds.

| Without | What fails |
|---|---|
| Turning retries away; counting them as an overload; the writes' own backlog | `TestAShortQueueIsAnOverloadOnceItsCallersComeBack`, for each |
| Reads yielding in the band; in the queue | `TestPaymentsComeFirstOnAStarvedStore`, for each |
| Joined lines; newest first | `TestASurgesBacklogIsNotServedAheadOfNewRequests`, for each |
| Leaving late standbys out of the gate | `TestOneSlowStandbyHoldsUpNoOtherCell` |
| The reads' gate | `TestRequestsWaitWhileTooManyOfTheirKindAreUnanswered` |
| The echo of the senders' mean rate | The worst site gets 43% of its share of a full store |
| The ration of refusals | 3,226 requests of other cells are refused beside a hot one |
| Room for jerks | Starved stores serve 89%, for 90, and a seed's storm misses its bound |
| Forgetting a budget's past after a lull | 20 requests fail 3 s after a tenfold storm, at 175 hosts |
| A full router excusing its own paths | Full routers serve just under 50% as a tenfold storm begins. That test sits at its bound |
| A busy store's pong; the least gate; repeats lowering the gate | Nothing, in a run that was cut short. The model has no leases or long rounds. Each gained [on](shedding.md#what-each-change-gained) [processes](surges.md#what-earns-its-place) |
| A router's ceiling; the flooded path | The same. They were [measured on processes](full-routers-and-hosts.md) |
| Half the allowance in a surge; taking a lasting delay for distance | Nothing, in runs that were cut short. With both off, and the lull's rule too, a seed's storm misses its bound, which no one of the three makes it do |

**Nothing was deleted.** The first nine fail tests that were written for them, which shows that they do their job, and not that it is worth doing. The last two are the best candidates, and then the excuse.
None of the switches ran on processes, and a pass in the model [has misled before](shedding.md#the-model). The rules outside this package were not tried: postponing, crowding, the gateways' door and the pacing of moves.

## A core for each store

`BenchmarkOwnCores` gives each of three stores one core, and the gateways, members and callers 13. Two such labs shared a machine of 32 AMD EPYC cores, six times, on the code of 9ef90637.
Callers hang up after 0.5 s without declaring it, and try three times. The surge is twice the capacity for 5 s. A storm has ended once no second has more failures than 2% of the usual load. Every answer was checked.

| Usual load | Transfers: s until it ended | The reference mix |
|---|---|---|
| Capacity, a second | 29,000 to 41,000 | 95,000 to 117,000 |
| 85% | **6.4**, 0.8, 0.5, 0.4, 0.7, 0.9 | 2.3, 1.1, 1.1, 0.9, 1.2, 1.1 |
| 70% | 0.4, 0.4, **5.9**, 0.4, 1.9, 1.9 | 1.4, 1.2, 1.1, 1.0, 1.1, 1.2 |
| 50% | 2.5, 2.3, 0.6, 0.7, 0.6, 0.6 | 1.2, 1.1, 1.1, 1.0, 1.1, 0.8 |

In the first miss 1,123 attempts failed after the 3 s, and the machine's cores waited 75 s for their host in that run of 83 s. In the second 41,890 failed, with 9 s of such waits. Neither was traced.

**The capacity is understated.** It is what 8,000 patient callers get, and the surges were served 85 to 180% of that, with a median near 120. So these runs show little about loads above 70% of what a store can do.
With the reference mix the callers were short of cores, and sent up to 385,000 attempts late. In one run with a single core for all but the stores, two storms of transfers did not end: [the gateways need room too](bugs/storm-sustains-itself.md#still-open). HTTP/1.1, where each hang-up costs a connection, was not run.
