# A full gateway ignored callers whom it could have served in time

**Found by** the tests of [nearly full hosts](../nearly-full-hosts.md).

**How it showed.** 1,000 callers kept a gateway busy, with waits of 0.2 s. Of 300 more, most got no answer in 5 s, though all could have been served in 0.3 s.

**Cause.** New connections were rationed as soon as turns took over 20 ms, for the sake of callers who hang up within a second. That held whether or not there were any.

**Options.** `BenchmarkStorms/-gateway$` puts one gateway on a fifteenth of a core, and offers three times its capacity for 10 s, with retries. These are the shares of its capacity that it served in the worst five seconds, on four cores of a shared machine. Every answer was right.

| Rations | Plain, callers of 6 s | Plain, of 0.5 s | HTTPS, of 6 s | HTTPS, of 0.5 s |
|---|---|---|---|---|
| Always, as before | 100, 94% | 35, 51, 53% | 83, 130% | 84, 115% |
| Only once callers hang up | **0, 0%** | 34, 28% | 107, 93% | 88, 71% |
| **Also once its connections would take 1.7 s to serve** | 82% | 28% | 97% | 105% |

We hoped that the second rule would answer or refuse everybody. But a refusal costs half an answer and its caller comes back, so every request soon waited too long, and all were refused. The measured wait lags too far to be the limit, so the third rule predicts it from the number of connections.
A newcomer also needed three passes through the ready sockets: to be accepted, to reach the lobby and to be read. Without a ration it now needs one

**Fix.** The third rule. **Past that many callers, or while over ten a second hang up, new ones are still ignored.** Resetting them was not tried: callers who retry at once would come back faster still.

**Cost.** A plain gateway serves less of a surge of hurried callers, since it lets too many in before the first hang up. Those storms still ended, 0.9 and 1.8 s after their surges. The patient ones outlast theirs by 6 to 8 s under every rule, as each caller tries three times for up to 6 s.

**Tests.** `TestAFullGatewayLetsInPatientCallersWhomItCouldServeInTime`.

## Turning callers away

Past the third rule, callers hung in four places: the listener's event and their own first each waited behind those of all other connections, the lobby had no end, and the narrowed queue ignored the rest.

Now the listener is read in each turn, and a caller who has spoken goes straight to the lobby. After a second there it gets 429, or with TLS is closed. The wait paces callers who retry at once.
The queue is narrowed only once the lobby holds 1,024, or the host is full. So refusals are at most about a thousand a second, and **a larger flood was still ignored:** to accept and close a connection costs more than to serve a request.

**The first version (f47ba8d0) made a starved gateway collapse.** A flood leaves the kernel's whole queue in the lobby, and refusing those thousands pushed the waits of the others past their limit. These are shares of the capacity in `patient-full-gateway`, on a crowded machine.

| Variant | Served, % |
|---|---|
| Before | 71, 57, 62, 53 |
| f47ba8d0 | 1, 7, 2 |
| Recent refusals count against the lobby's room | 8, 15 |
| The queue narrows once accepting takes a sixth of a turn | 65 (of a low capacity), 0 |
| That, and one refusal a turn while it is narrow | 78, 74, 71 |
| **Only one refusal a turn while it is narrow** (kept) | 106, 99, of capacities a third lower |

**Tests.** `TestAFloodIsTurnedAwayOneAtATime` and `TestAGatewayWithTooManyCallersAnswersNewOnesAndSendsSomeOfItsOwnElsewhere`.

## A thin margin

That second test failed once in a loaded run of CI, with 41 of its 300 newcomers unanswered. A turn takes up to two seconds there, and a trace showed three waits, each of whole turns:

1. A turn accepted at most 256, so the other 44 needed one more. It now goes on while they only go to the lobby, until that overflows.
2. The second in the lobby began at the accept, whatever a caller had waited in the kernel's queue. That wait now counts.
3. A caller who spoke just after the accept needed an event, behind those of all 1,000 connections. After a full turn the loop now asks those sockets itself.

The second alone would answer a whole flood at once, and so hide it from the door. So the lobby overflows by what a turn finds there and accepts, before anybody is turned away.
These runs were eight at a time, beside 30 busy loops on three cores. Callers give up at 5 s.

| Variant | Runs | Failed | The slowest newcomer, s: median of the runs; worst |
|---|---|---|---|
| Before | 16 | 2, with 41 and 42 unanswered | 3.6; over 5 |
| The first two | 16 | 0 | 2.2; 4.8 |
| **All three** | 56 | 0 | 2.0; 4.1 |

What is left is the length of a turn, which writes every answer that is ready. No storm collapsed, but these shares of the capacity are too noisy to show a small cost. They are from three cores of a crowded machine, where the measured capacity varied twofold.

| Row | Before, % | After |
|---|---|---|
| `hurried-full-gateway` | 27 | 115 |
| `patient-full-gateway` | 64, 57 | 54, 146 |
| `hurried-https-gateway` | 88, 92 | 63, 96 |
| `patient-https-gateway` | 108, 60 | 87, 97 |

**Tests.** `TestAClientWhoSpeaksAfterItIsAcceptedNeedsNoEventToReachTheLobby` and the one before it.

## That lobby let a storm sustain itself

The row `hurried-full-gateway` had not been run on it. It served **nothing,** from the surge's second second to the end of the run, 8 s after the surge. This was never released.
A trace showed two connections, an empty lobby and a wide door. The gateway accepted 3,000 callers a second from the kernel's full queue, found that each had left, and closed it. So the lobby never held 1,024.

A crowd whose callers hang up now narrows the door at once, and those who leave the lobby count as hanging up.
The next trace showed that one easy turn then let 500 in, of whom most left unserved. A narrow door now opens by steps.

| Variant | Served in the worst 5 s, % | Failures ended after, s |
|---|---|---|
| Before | 0, 0 | never |
| Hang-ups narrow the door | 68 | 2.0 |
| And it opens by steps | 68 | 0.5 |
| And it refuses only while it has no room | 17, 40 | 7.1, 4.8, 7.9 |
| **And hurried callers may wait 200 ms** | 37, 36, 34 | 1.1, 1.1, 0.4 |

We nearly stopped at the third row, which was probably luck. In the fourth, the gateway rationed callers at half of its capacity, with waits of 100 ms, since any turn of 20 ms counted as too long.
The shares are low since a surge still begins with 2 s in which nearly nothing is served: until callers hang up, they are taken for patient.

**Tests.** `TestACrowdWhoseClientsHaveLeftIsKeptOut` and `TestAStarvedGatewayServesAgainAfterASurgeOfHurriedCallers`.

## Refusing a flood

| Option | Verdict |
|---|---|
| Accept and close them all | That is the collapse above |
| Stop listening as soon as the door narrows | A pool that dials for a moment's shortage would fail requests, as in a failover, that another connection would have served. Not built |
| A socket filter that passes only repeated SYNs | It needs state, and so privileges |
| **After 3 s, listen for 180 ms in each 750** | Kept |

TCP's pauses of 1, 2 and 4 s all lead from the listening part of that cycle into the other. So a caller is refused at once, or as it next dials. One from the first 3 s can wait 4 s, or 7 s before Linux 6.5.
The gateway listens whenever it has room, so where that comes and goes, or its turns are long, a caller can be missed again. What a flood has left in the lobby is closed at 2,000 a second, where it was one in each turn.

Each figure is one run, on five cores of a crowded machine: the share served, and the seconds until failures ended. The last column is the build of the third row above.

| Row | Before | Refusing alone | With a narrower door |
|---|---|---|---|
| `patient-full-gateway` | 96%, never | 71%, never | **52%,** 7.7 |
| `patient-https-gateway` | 102%, never | 72%, 7.8 | 84%, 0.4 |
| `hurried-https-gateway` | 84%, 0.9 | 93%, 0.8 | |
| `full-host` | 58%, 1.9 | 51%, 1.9 | 81%, 2.5 |

**Cost.** Patient callers seem to get less in a surge's first seconds, probably since their retries come sooner and the lobby is closed faster. Callers who dial again without any pause now do so faster.
Another program that sets `SO_REUSEADDR` could take the port while the gateway does not listen. The gateway then fails `/readyz?room`, and keeps trying.

**Tests.** `TestAFloodThatLastsIsAnsweredOrClosed` and the two beside it.

## Room at the limit on connections

An independent tester found that `/readyz?room` passed while every new caller got 429 for `--max-connections`. It now fails, as `TestConnectionsPastTheLimitAreRefused` checks.

## A 429 that blamed the cell

`TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe` now and then got a 429 without `Cellgate-Ready: false`. The gateway spares the first few requests of a turn from its own refusal.
If the whole time-out of one had passed, the dispatcher refused it as it would for a full store. The gateway now does that itself, and `TestAGatewayThatUsedUpARequestsTimeSendsItsCallerElsewhere` shows it. That cause is from reading: the flake itself was not caught.

`TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection` has failed now and then too. It passed four times on a ninth of a core. A stop of the machine for over a second would rightly fail it, but that is a guess.

## The tests on starved cores

The gateway's tests ran three at a time on three cores, beside 18 busy loops and a lab.

| What failed | Cause | Now |
|---|---|---|
| Any test that asked `/readyz` late, such as `TestTokens` | The tests' cluster answered no ping, and gave the gateway's site no cells. So the gateway took its site for [remote](../slow-site-readiness.md) within 5 s, even on an idle machine | It answers pings |
| Requests refused as "cut off". `TestABusyCellGivesLongerPages` then never ended | One lock and one chain of goroutines stood for all stores. While those were held up, every site was silent | Probes are answered at once |
| `TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection`, `TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe`, and with the race detector `TestAFullGatewayLetsInPatientCallersWhomItCouldServeInTime` | Probably the processor alone: thousands of callers share the gateway's process, and the limits assume a rate that it then cannot reach | Unchanged. They pass beside six busy loops |
| With the race detector, `TestAFullGatewayServesCallersWhoHangUpUnannouncedAndDialAgain`, beside six busy loops | It asks for over 500 answers in 2 s. The gateway recovers, but on its part of a core gives 120 to 490, against 2,200 or more alone. Now and then its door also reopens to hundreds or thousands. It failed one time in three with or without the cure of the thin margin | Unchanged |

`TestAStarvedGatewayServesAgainAfterASurgeOfHurriedCallers` once failed at a load of 200. On three cores, one fewer than it asks for, it passed six times of six beside busy loops that ran from its start.
It failed when they began **after it had measured the capacity:** 245 a second were served, of 2,488. The callers were starved too, and made 23,000 attempts, where the passing runs made at least 87,000.
So it compares with a capacity that the machine no longer has. The other tests of recovery skip when a control shows that, and this one has none. Whether the first failure was the same is not known.
