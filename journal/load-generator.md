# Tools that do not distort what they measure

**Problem.** The generator and the lab's proxies share a machine with the cluster. At 150,000 requests/s the generator took 43 µs a
request, sent late, and in five cuts had no connection for 13,000 to 36,000 requests at surviving sites. So nobody could tell whose
fault an outage of 0.7 to 1.1 s was. The aims were 15 µs, and no request dropped or late.

**Result.** 27 to 29 µs, so the first aim is missed, except [over HTTP/2](http2.md). At 150,000/s nothing was dropped at a surviving site, in seven cuts, and at most
622 requests of a run were over 10 ms late. Unless a line says otherwise, figures are single runs on a 32-core EPYC virtual machine
that ran nothing else, with one store and one gateway a site and a million users.

## The first design: a goroutine for each connection

It allocated nothing, and was guessed to cost 15 to 20 µs. Against canned answers it took 129 µs with all 32 cores allowed, 67 on three,
50 when it also woke at most once a millisecond, and 29 on one saturated core. Its last commit is fafc05d. In a profile, system calls
were 55% and Go's scheduler 13%. Most of the rest was cache misses, on a stack and buffers that had gone cold during the round trip.

It was also unstable. A generator that falls behind finds no idle connection, dials more, and falls further behind. One run at
150,000/s, while the host was busy, did so with no fault at all: 71 µs a request, 401,048 dropped, and a p99 of 2.3 s. The next run, with
the loop below, dropped none and had a p99 of 45 ms.

## The second: one loop

- **One goroutine sends and reads,** with one request buffer and one answer buffer for all connections. It reads a socket only when
  epoll reports it, and stops at the end of the answer, so no read fails.
- **HTTPS takes the same path.** We had thought it needed a second engine. But `crypto/tls` resumes after a temporary error from the
  connection beneath, so only the handshake needs a goroutine.
- **Connections are opened beforehand,** for 500 ms of requests. With 200 ms, the pools grew by thousands of dials in runs at 300,000/s.
- **A request that finds none idle takes the first to come free,** whether by an answer or a dial. Its wait now counts as late.
- **A gateway may have 18,000 connections.** The limit had been 13,000, with a third kept for probes, because Linux tries all 14,000 even
  ports before an odd one. Setting `IP_LOCAL_PORT_RANGE` turns that off.
- **Another goroutine writes the record,** since a write can wait for a disk that the stores are syncing.

| Variant | µs a request | Kept |
|---|---|---|
| Turns 0.5 ms apart | 26 to 29 | yes |
| Turns 1 ms apart | 24.9 at 150,000/s and 26.3 at 300,000/s, but the medians rose by about 1 ms | no: latency comes before CPU |
| Six processes instead of eight | 27.0 against 27.4 | no |
| Raw waits that hold a thread, not Go's poller* | 28.0 against 29.0 | no: tests and drills run the load beside other goroutines |
| Reno instead of the machine's BBR* | 28.5 against 27.6 | no |
| No sleep for the hot account's closed loop | 35 against 25, and no lower latency | no |

\* Two generators side by side on a busy machine, and again with their cores exchanged.

**Why 15 µs is out of reach.** In a profile on a busy machine, four fifths of the time is in the kernel. `sendto` alone is 52%, or about 14 µs, since on loopback the
sender also runs the gateway's half of TCP, on sockets that another core touched last. `recvfrom` is 7%, epoll and sleeping 15%, and
drawing, parsing and recording together about 15%. io_uring was not built: it would save the calls' entry and the descriptor's lookup,
which are under a tenth, and none of TCP. Pipelining would share packets, but real clients do not pipeline.

**What still drops.** A cut-off site's gateway holds each request for 5 s. At 150,000/s that is 36,000 to 52,000 more requests a cut
than its 18,000 connections can carry. They are counted apart, and no figure depends on them.

## The proxies

Lateness here is from when a packet was due until the proxy wrote it, measured inside one proxy at 150,000 requests/s.

| Threads, tick | Five proxies | Late, p50 / p99 |
|---|---|---|
| Two, 500 µs (before) | 1.5 cores | 0.33 / 1.6 ms |
| One, 500 µs | 1.2 | 0.40 / 1.6 ms |
| One, 250 µs | 1.5 | 0.23 / 1.3 ms |
| One, 500 µs, short time slices* | 1.3 | 0.38 / 0.87 ms |
| **One, 250 µs, short time slices*** | **1.5** | **0.22 / 0.83 ms** |

\* With Reno too, which was not kept. Short slices alone took the p99 from 3.3 to 1.1 ms at 250,000/s.

The second thread's wake-ups paid for the shorter tick, so the proxies are more punctual and no cheaper. They are 85% kernel, and their
cost follows the nodes' packets, not the requests: 1.3 cores at 300,000/s. Reading less often would be cheaper, but a read has one
arrival stamp, so all but the last packet in it would be late. Short slices in the nodes themselves changed nothing that we could measure.

## What was left of the outage

Seven cuts at 150,000/s on commit 08479b0, from the controllers' logs and the record. That commit also has the gateways' and stores'
loops and a shorter protocol, so the gain is not the generator's alone. Times are ms since the cut, over all affected cells.

| Step | Leader elsewhere, 4 cuts | Leader lost, 3 cuts | One cut at 8,000/s |
|---|---|---|---|
| `isolated` decided | 186 to 196 | 215 to 261 | 180 |
| `open` decided | 256 to 364 | 305 to 440 | 254 to 304 |
| A write acknowledged at the slowest site | 338 to 507 | 391 to 566 | 331 to 394 |

The first two rows leave out one cut that overlapped a failback. No request failed at a survivor. Ten or more cores stayed idle, and
local reads of untouched cells had a p90 of 14 ms at worst. So load adds little to the protocol's own time. The 74 `overloaded`
answers did not recur, and their cause was never found.

## On a starved core

**Problem.** On one-core machines the generator [stayed saturated](real-machines.md#a-generator-that-could-not-get-up) after a mass
reconnect, and we suspected that a storm delayed its own probes. Both were reproduced against a mock: 100 TLS gateways that answer in
60 ms, and one generator at 1,500 requests/s with 200 probes a second. Seven busy loops left it an eighth of its core. In one case the
gateways were down for 3 s. In the other they refused all but probes after 250 ms, for 10 s of a fivefold storm. Each cell is one run.

| | An eighth of a core, before | After | A whole core, before | After |
|---|---|---|---|---|
| Restart: outage (the true one is 3 s) | 25 s, and it never recovered | 3.8 s | 4.6 s | 3.2 s |
| Restart: connections opened | 5,185 | 828 | 5,499 | 1,106 |
| Storm: outage (there is none) | 18.7 s | 0.14 s | 0.14 s | 0.14 s |
| Storm: the latest probe | 4,089 ms | 70 ms | 72 ms | 8 ms |
| Storm: failed attempts a second | under 1,000 | 2,900 | 7,500 | 7,500 |

The bound of 32 handshakes was for each gateway, so 100 gateways allowed 3,200. The loop queued behind them all, and they ran out of time
together. Each waiting request also kept its own dial, long after another connection had served it.

- **Handshakes compute only when the loop lets them,** eight steps a turn, and new dials get what is left. A bound on dials in progress
  for the whole process would be simpler, but a frozen site's mute gateways would take every place.
- **A pool has at most 32 dials, and no queue of them.** So few are needless that none is cancelled. A gateway now meets a fifth as many
  handshakes after a restart, which makes the generator a gentler crowd than [Go's own client](gateway-front-end.md#the-collapse).
- **Probes have their own connections and their own epoll,** which the loop asks after every 32 pieces of other work.
- **Idle connections are kept for four minutes, not 20 s.** A trial's start is often agreed further ahead than that, so its warm
  connections had expired by its first request.

On real machines a calm generator dropped probes, which lengthened the cells' gaps. A gateway's room for probes had been sized by its mean
share, and that was four when a host had 166 gateways to pick from by chance. Each now has 32 more, within half of its connections.

A starved generator still offers less than the storm's rate, and says so by its `late` count. Nor can a process put its probes ahead in
the machine's own packet queue, so `--probers` gives them machines of their own. That has not been measured on real machines.

A request costs up to four packets, two of them bare acknowledgements. The client's rides on the next request if the connection is reused within 40 ms,
which taking the last one used already favours. Choosing the gateway by its warm connection was not built: it would steer load away from
slow gateways, and so flatter the service.

## Near the floor

At 280,000 requests/s over HTTP/1.1 the generator takes 8 of the 32 cores, and at 600,000 over HTTP/2 it took 5.5. The proxies take 1.3 to 1.5, four fifths in the kernel, and follow the nodes' packets.
Three quarters of the first figure is the kernel too, on sockets that are cold: 22,000 requests are in flight, each on its own. Neither profile has a function of ours above 5%.

A turn's fixed cost, a wake-up and a packet for each gateway, was a third over HTTP/2. So the loop now rests a whole beat after its turn, not what is left of one, and a busy loop turns less often while an idle one is as prompt as before.
Headers are also read in place. The two were not timed apart. Three runs each, in turn, with the same servers; the first pair shared its host with other tenants:

| | Before, µs a request | After |
|---|---|---|
| HTTP/2, 600,000/s | 9.4, 9.3, 9.2 | **8.1, 8.2, 7.9** |
| HTTP/1.1, 280,000/s | 29.8, 28.8, 28.9 | **27.6, 27.4, 25.8** |
| Its gateways | 32.4, 32.4, 31.8 | 33.1, 33.0, 30.9 |
| Its outage, s | 3.56, 0.51, 0.55 | 0.45, 0.48, 0.52 |

| Not kept | Why |
|---|---|
| `go-faster/jx` for answers, which are a sixth of the cost over HTTP/2 | `BenchmarkPage` took 13.3, 13.7 and 11.5 µs against 9.1, 18.5 and 14.8, on a crowded machine. That is no clear gain, for three more modules in the program |
| A digest of a page's bytes, with no parsing. Not built | It would save about 1 µs, but tie the checker to one way of writing JSON |
| Using the idle connections less often. Not built | It would warm the gateways' caches too, and so lighten the run |

**Probes behind a burst.** Over HTTP/2 the loop tended its probes after 32 connections, each of which may bring thousands of answers, and wrote them only at the end of a turn. Held requests are all answered as a failover ends, so that wait counted in the outage.
It now tends and writes them between reads. Six processes each sent 100,000 requests/s with TLS through a cut, in three runs of each build. The longest that one ignored its probes had been 22 to 62 ms, and is now **8 or 9,** which is its idle wait.
Each took 0.75 to 0.81 of a core. With the machine full, 2 to 9% of its attempts were late, so `bench` still gives a process 75,000.

**What limits a cut on 32 cores.** Four to seven cores are idle at these rates, and no process is at its limit. By arithmetic, a failover at 280,000/s holds about 39,000 requests, which cost over three core-seconds at their release, and the probes queue among them.
We take that for the 0.05 to 0.15 s by which these outages exceed a calm lab's. At 600,000/s the three runs after the longer rest had outages of 0.45, 0.56 and 0.55 s, and failed nothing.

## The workloads, and the report's other lines

- `peers`: 70% balances and 30% deposits, by Zipf 0.99.
- `transfers`: only those, by Zipf 0.6.
- `hot`: deposits to one account, from a closed loop of `--callers`.
- `payee`, `payer`: 97% transfers to or from `user-0`. `bench` reports apart on it, its cell-mates and the others, with how late their credits could be read. Under 20,000 a second its cell-mates are read too seldom to time their credits. `--cut hot` cuts its home.
- `regional`: as `reference`, for `a:user-0`, `b:user-1` and so on, each at its home site.
- A gateway whose `/readyz` fails keeps 5% of its traffic. Probes every 100 ms add 12,800 writes a second. `internal/tools/check/scenario.go` has the format of `check --scenario`.
- For `commerce` and `cards`, keep the rate within what the cluster serves, and do not name the default currency during a run.
- `longest gap in a cell's writes: X s`: with no probe acknowledged from any site.
- `Go client's longest write: X s`: of 250 deposits a second through all gateways, the lost site's included.
