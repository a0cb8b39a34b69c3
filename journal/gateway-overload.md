# A full gateway, and the callers of a lost site

**Problems.** A gateway short of CPU took every connection and asked for every page, and then answered only callers who had left.
A lost site's callers waited 5 to 7 s. The tests missed both: the generator told gateways its timeout and never hung up, it asks for no long
pages, and the outage counts only surviving sites.

All figures are single runs on a shared 32-core machine at a load average of 60 to 100. Capacity itself moved by about 15% between runs.

## What things cost

A gateway's CPU time on one thread, in µs, over 1,000 to 20,000 of each.

| | Balance | Refusal, open connection | Accept and close | Connect, refuse, close | Page of 1,000 |
|---|---|---|---|---|---|
| Plain | 35 | 15 | 38 | 65 | 1,170 |
| TLS | 42 | 16 | 43 | 511 | 1,380 |

Merely accepting a connection costs a request, so the excess must be dropped as SYNs. On loopback the sender pays for those, so **the
lab cannot show the roofline** at five or ten times; real machines must.

## Long pages

Asking is cheap and answering is not, so a loop that watches only its own lateness reacts a second too late. Hence a window on the
replies' bytes, in front of the admission queue. A count of entries asked for would have slowed `check`, whose ledgers are mostly short.

One gateway with half a core, and 100 balance reads a second from others, who hang up at 1 s. The pagers were plain HTTP callers.

| Case | Before | After |
|---|---|---|
| 280 pages/s, four times that for 3 s, three tries | 1 to 7 pages/s and 5% of others, to the end of the run | 370 to 500 pages/s and all others; normal 2 s after |
| 500 callers page one account | Others' slowest in each second: 1 s, and up to 15% fail | 0.1 s, after 0.3 s in the first. The account gets 150 pages/s, down from 500 |
| 1,000 connections pipeline pages and never read | TCP memory, both ends: 766 MiB after 11 s, and rising. 1% of others served | Level at 200 MiB. All others served; p50 back at 51 ms after 2 s |

With a quarter of the window for a gateway that is behind, the surge was served at only 330 pages/s, so it has half.
No reply was dropped or read again in these runs, before or after. The window keeps a gateway's replies far below what a link's queue holds.

## New clients

Four HTTPS gateways and their host's router, on a fifth of one core (`taskset` and a cgroup's quota). They serve about 4,700 requests/s at
best. The load is `cellgate load --storm 1.2 --hang-up H --surge X --surge-from 3s --surge-until 11s --duration 17s`.

The first design (`878750a`) let in one client a turn while the loop's own turns were late. That is enough for a lone gateway. On a host it
failed: the router got only its fifth of the time, requests waited there, and the gateways, never late, spent their share on handshakes.
So a gateway now times its host's router while new clients are coming, and rations them by the work done (`b5cfe2b`).

| 0.5 s callers, 2,080/s before and after | Served at 5,000/s | At 13,000/s | Afterwards |
|---|---|---|---|
| Own lateness only | 1,780 | 1,980 | A third of attempts still fail 6 s later |
| **And the host's router (kept)** | 3,970 | 3,670 | Normal within 2 s |

Not built: a higher priority for the router, which does not hold across systemd's cgroups; and the rise in answers' latency as the signal,
which would ration for ever after a link had become longer.

With 3,360/s before and after, as shares of 4,700:

| Callers hang up at | 1.25 times | 1.7 times | About 4 times | Afterwards |
|---|---|---|---|---|
| 1 s | 100% | 97% | 95% | Normal in 2 to 5 s |
| 0.5 s | 79% | 68% | 62% | **Not normal after 6 s:** 95% or more of the load is served, but a fifth of attempts fail |
| 0.5 s, without TLS | 91% | 87% | 74% | Normal within 4 s |
| 0.25 s | 17% | 23% | 31% | **Collapsed** to the end of the run |

The rows for 0.5 and 0.25 s miss their aim. At 0.5 s few answers took over 0.3 s, and the main port still took most new connections. So the
likely cause is that callers who leave within 400 ms never show the lobby a long wait, and each is accepted only to be closed. That is not
proven. Narrowing the listener's queue as soon as 64 wait in a loop that is behind served 3,630 and 2,850 a second at twice the capacity,
against 3,500 and 1,770 in alternate runs on a shared machine. That is within the noise, and a tenth to a fifth of attempts still failed afterwards, so it was not kept.

**Health checks.** The kernel cannot tell a check's SYN from a caller's, and on the main port a third to all of new connections' checks failed
under these loads. So the metrics port answers `/readyz` too, and there every check passed.

`load --balance` is off by default because callers without a balancer do meet a slow host, and the figures should include it.

## The Go client

It hedges after 0.6 s and keeps the first attempt open, since a sound gateway is just as silent through a failover, and the hedge may go to
the frozen site. A refusal from one attempt therefore waits for the other, unless it is recorded under the key. The price is up to three
attempts in flight under overload.

| Drill, with and without routers | Cut-off gateway lets go | Longest write: cut | Freeze |
|---|---|---|---|
| `lost-callers` | 0.57 and 0.60 s | 0.74 and 0.75 s | 0.79 s in both |

The HAProxy example does not close a server's sessions when it is marked down. That would free a frozen gateway's callers, but cut off a draining one's.

## The Go client's rules

- The client passes over a failed or silent gateway for 5 s. It tries at another site as well after 0.6 s of silence, and at a third 1.2 s later. If the gateway answers no other call either, that begins at 0.3 s, except for `TransferAndWait`. Other such hedges are limited to a tenth of all calls, so that they do not feed an overload;
- Near a context's deadline the client sends `Cellgate-Timeout-Ms`, so that the gateway answers first. It uses no proxy.
- Calls share one HTTP/2 connection to each gateway, which is replaced after 5 s without a sign of life. A proxy that lacks HTTP/2 gets HTTP/1.1, as does any proxy without TLS.
