# Noticing silence without timers or storms

## The problem

A silent home may be dead, slow, or behind a cut link, and the push may be blocked too. The same code must carry 15,000
requests/s in one process, and idle in 2,000 processes on one machine, where a wake-up costs more than a request.

## Decisions

The rejected options were reasoned about, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| When to look at requests | A timer or heap entry for each: work on every request for a rare event. A fixed fast ticker: costs idle gateways. | One sweep over the waiting requests, at the earliest time any is due and at most every 20 ms. |
| What to do on silence | Resend through a third site at once: when a site dies, that relays its whole load to nowhere, and adds an attempt in doubt to each write. | Probe directly and through a third site. Move only to a path that answered. A cut link pays one more round trip. |
| Readiness when idle | Probe every home: grows with the cluster. Probe on `/readyz`: the first answer after a cut is wrong or slow. | One probe a pulse to some other site. If it is unanswered for 300 ms, probe every site. |
| Noticing that a caller has gone | A reading goroutine for each request. | One `poll` on the socket, a few times a second, for requests older than 250 ms. |

Silence means nothing from the store for three of its latencies, from 200 to 600 ms. That is less than the slowest honest
write (360 ms), so silence only asks questions. An attempt is resent no sooner than 750 ms.

While a cell is catching up, held requests go to the planned home, stamped with the epoch that will be open. The open
record's trip to the gateway and the request's trip to the home then overlap with the switch. The cost is that a write
whose deadline passes there gets 504, where one held at the gateway would have got 503.

## Numbers

- `go test ./internal/gateway/route -bench Request -benchmem`: 475 ns and 2 allocations for a request and its reply (one run, on a
  busy 32-core AMD EPYC virtual machine).
- On the simulated clock, `TestIdleGatewayIsQuiet` holds an idle gateway to 2.5 ticks and 2.5 messages a second, and
  `TestReadinessFollowsACutWhileIdle` holds `/readyz` to 2 s after a cut, over 50 seeds.
- With no push, a gateway asks the cell's stores every 200 ms once the home is silent, which bounds what that adds to an
  outage to about 200 ms and a round trip (`internal/gateway/route/testdata/switch`).

One run on a lab of 10 stores and 10 gateways, on the same machine at a load average of 100 to 200, so times and CPU are
inflated:

| What | Result |
|---|---|
| A write from e, sent as its home site a was cut | 200 after 0.51 s |
| `/readyz` of an idle gateway in a | failed 1.1 s after the cut |
| Writes across a cut link | 0.59 s for the first, then 0.17 s through a third site |
| One gateway offered 15,000 requests/s | about 100 µs of CPU a request and 490 MiB resident; system calls were 37% of a profile, and `Submit` and `Receive` 8% |
| An idle gateway, whole process | 2 to 3 ms of CPU a second, and 1.1 route queries |

The aim of 15 to 20 µs a request was not shown by that run.
