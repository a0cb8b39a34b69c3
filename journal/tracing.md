# Tracing a payment

**The problem.** A gateway's log line split a slow request's time only up to `last_attempt_ms`, which covers routers, network, home and standby alike. It said nothing of the credit, which follows the answer.
[Traces](../docs/monitoring.md#traces) had to show those, at no cost when off, with nothing new on disk and no clock or library in the pure cores.

## Options

| Option | For | Against |
|---|---|---|
| Derive the trace's id from what travels already | No wire change | A caller's `traceparent` cannot be derived. The standby sees only changes, and the payee's home only an application's bytes. |
| Put the trace in the entry, or in the outbox's message | It would outlive a failover | Both are written to disk, and the second is the application's format. |
| Return the stores' times in the reply, and let the gateway send every span | Only gateways need a collector | The credit comes after the reply. |
| A port through which the core tells its driver of each step | Exact times | A call at each step of the write path, and in every test's host. |
| **The core passes a trace on, and drivers time messages** | The core gains one file and four calls | Three trailing wire fields |

These were weighed on paper, and only the last was built. Each part of a payment turned out to be one message and its answer: `Request` and `Reply`, `Append` and `Ack`, `OutboxBatch` and `OutboxAck`.
So `store/spans.go` watches what goes in and out of the core. `replica/traced.go` only remembers which entries are sampled.

**Which batch has the credit?** A batch is opaque. `NewDestinations` for one position says where an entry's messages go, and `Destinations` whether they are settled.
Dropping the trace at the first acknowledgement would be simpler, but behind a backlog it would show an earlier batch as the credit, just when the payment is slow. So it goes with each run's first batch until it is settled.

**The bound is a rate, and not a share.** A ratio sampler goes by the trace's id, which the caller chooses, and a parent-based one obeys its flag. The library's sampler decides first, so its variables work unchanged, and a budget then has the last word.
Requests with a `traceparent` have a budget of their own. With one budget, the default sampler would spend it all on the requests that nobody asked about.

## Measured

Old and new ran alternately, three times each, on three cores of a busy machine. The gateway's `BenchmarkRequest` counts its fake cluster's allocations too. Its time is mostly waiting: 4.2 to 4.5 ms in every column.

| Allocations | Before | Off | On, none sampled | On, with the default sampler |
|---|---|---|---|---|
| A deposit | 24, 24, 23 | 24, 24, 23 | 29, 29, 28 | 28, 28, 27 |
| A balance | 20 | 20 | 25 | 24 |

In the last column a fifth of the requests are sampled.

| `msg.BenchmarkWrite` | Before | Off |
|---|---|---|
| Request and reply | 2 allocations, 288 B; 1.7, 1.3, 2.5 µs | 2, 288 B; 1.3, 1.2, 2.1 µs |
| Append and ack | 3 allocations, 1,008 B; 4.1, 3.9, 8.4 µs | 3, 1,040 B; 5.5, 4.0, 8.4 µs |

When it is off, what is left is a byte in each of three messages, 32 B in a decoded `Append`, and a test for nil at each hook. Those times are too noisy to show a few percent, and a full store's throughput was not measured.

**The program grew from 61.1 to 76.8 MB,** or from 42.4 to 53.4 stripped. `cellgate version` peaks at 57 MB resident, against 47. The HTTP exporter links gRPC too.
An exporter of our own would avoid that, but would have to copy the library's variables, TLS and retries. The Go client's imports are unchanged.

On a lab, with the home killed and its failover released only once the transfer waited, the gateway's 331 ms were 206 of `earlier attempts` and 122 at the next home.
otel-tui 0.7.1, which is built on the OpenTelemetry Collector, drew a settled transfer as one tree: 182 ms at the gateway, 84 at the home, 1.2 at the standby and 67 for the credit.

## What went wrong

- `go mod tidy` failed in `examples/cards`, and so would have in every application. Pebble's errors library asks for a `genproto` from before its split, even in its latest release. `tracing/genproto.go` keeps a recent one in `go.mod`, which also raised `golang.org/x/exp`.
- The exporter falls back to localhost if its endpoint does not parse, so the node checks that first. It logs and goes on: variables that a platform sets for every process must not stop an upgraded store.
- A dead collector gave no log line in a short trial. The exporter retries a refused connection, so the line comes only once an export has timed out.

## The spans and their limits

- The gateway's span is named like `POST /v1/accounts/{id}/transfers`. `unsent` is the wait before the first attempt, and `earlier attempts` the time from that to the last. `home` and `standby read` cover one attempt at a store, `standby` an entry from its arrival to its sync, and `credit` a message from its arrival to its commit. `awaiting settlement` is the gateway's wait for that.
- Whatever callers send, a gateway samples at most 50 requests a second that have a `traceparent`, and 50 that do not, after a burst of as many. A request must have a valid token.
- Stores add their spans from version 2, up to 1,000 a second each. A store that dies loses its open spans. There is no `credit` if the payer's cell moves first, if the payee has a lane, after a minute, or once that cell has 16 later sampled writes under way.
