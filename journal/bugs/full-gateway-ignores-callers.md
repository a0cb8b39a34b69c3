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
The queue is narrowed only once the lobby holds 1,024, or the host is full. So refusals are at most about a thousand a second, and **a larger flood is still ignored:** to accept and close a connection costs more than to serve a request.
Having the kernel refuse them, by ceasing to listen, would cost the gateway nothing. It was not tried: it resets those already queued, and frees the port.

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

## A 429 that blamed the cell

`TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe` now and then got a 429 without `Cellgate-Ready: false`. The gateway spares the first few requests of a turn from its own refusal.
If the whole time-out of one had passed, the dispatcher refused it as it would for a full store. The gateway now does that itself, and `TestAGatewayThatUsedUpARequestsTimeSendsItsCallerElsewhere` shows it. That cause is from reading: the flake itself was not caught.

`TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection` has failed now and then too. It passed four times on a ninth of a core. A stop of the machine for over a second would rightly fail it, but that is a guess.
