# A newcomer's review: one write, one failover

A model that had written none of the code read the way of one write (`gateway/driver.go`, `route`, `router`, `wire`, the store's inbox and
loop, `replica`) and of one failover (aggregated beats, `failover/decide.go` and `rules.go`, the plan in `replica`, routes back down).

## Does "refused" mean "never applied" through routers?

No way to break it was found. The argument, and where each step lives:

| Event | Why a refusal stays true |
|---|---|
| A router refuses | Only an `incoming` can be refused. Once forwarded it is a `forwarded`, which can end only by the next hop's reply, by `Unknown` or in silence |
| It dies | The sender's `abandon` tries again, and the old attempt stays in `job.open`. Every refusal passes `inDoubt` first |
| It pauses, and forwards late | The attempt is still open, so the caller was told a recorded result or `outcome_unknown`. It keeps the gateway's stamp, so a later epoch fences it |
| It restarts | Its attempt ids begin at 48 random bits, and its senders get new guest ids. A late reply meets nothing |
| The wire reconnects | What was written is never written again. What waited for a connection was never written |

## Found: a gateway could hold a cell for as long as a cut lasted

A gateway without routers asks stores about any cell for which it holds requests. Behind routers `ask` does nothing, on the grounds that the
site's router sees the same attempt go unanswered. But a gateway that knows a cell to be isolated sends no attempt. Suppose the site's member is cut off
from the leader, so that it answers with an old table, and the router that had learnt of the move restarts. No router then knows that
there is anything to ask. The simulator missed it because its lasting cuts kill only stores, and its other faults heal.

| Option | |
|---|---|
| Pass gateways' questions up | 2,000 askers, at the moment of a failover |
| Ask when a subscriber's sum of epochs is higher | Free, but a host's router would have to pass its gateways' sums up too |
| **A site's router asks a random store for its table at each pulse** | One question and one answer a second for each router, whatever the load |

The first two were not built. The test is `TestAGatewayLearnsOfAMovesEndThatNoRouterSawBegin`.

## Found: why a lasting cut once failed with routers on

Case 3970 of `TestLasting/two-way` had failed once, and passes at 46bbe57, so the failing run itself was not recovered. Its cuts were run
under other seeds instead. In the slow runs an idle store had limited the site's router to half a request a second, and the router
its gateways in turn. The simulator's clocks drift by 4%, and the granter took that for a growing delay on the way. The router's routes were old
too, so most of its few turns went to attempts that the store refused as stale.

| The same cuts, with routers | Runs | Longest outage over 5 s | Worst |
|---|---|---|---|
| As found | 300 | 47 | 17.7 s |
| With next to no drift | 149 | 7 | 5.6 s |
| With drift, and routers refreshing their routes | 149 | 20 | 13.4 s |
| That, and [no limit without a real queue](admission.md) | 300 | 9 | 11.0 s |

What remained was the same fault: after 20 s of drift the false delay is long enough to pass for a queue. [Admission](admission.md#slow-clocks-starved-an-idle-store) has the sequel.
Two random router seeds were stuck for 30 s at 8df7081 (7000007000781, 7000007001914), and one took 20 s at fefb368 (7000007001583). With `Transit` left
out of the granter's wait, all three end within 5 s of their faults and nothing is refused as overloaded.

## Seen and left

- A router that is removed from the configuration while it runs is not abandoned. Its attempts are repeated only after 750 ms.
- A gateway survived a panic in routing, and a router did not. Both now replace their core (`node.Survive`). A router refuses nothing that it held, so its senders try again as after any silence.
- A paused aggregator's old beats count as a sign of life when they arrive, which can put off one store's failover by one timeout.

## Written by hand, or from a library

- The load generator's JSON scanner gave way to `jsontext`. A page of 20 entries takes 11 µs instead of 7 (best of six, on a crowded
  machine), still with no allocation. It is no server's path, and the library also validates.
- `route.allowance` and `wire.handshakeLimiter` are not `rate.Limiter`s. The first earns tokens from traffic, in a pure package. The second sets each gap from a timer's lateness.
- A store had its routes in each copy, in the heartbeater and in a lock-free mirror, and their epochs in the publisher. It now has one table. The copy keeps its own
  record, which is its fence, and the publisher its place in the table. A simulated run's trace is the same byte for byte.
