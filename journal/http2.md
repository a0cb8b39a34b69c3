# HTTP/2

**Problem.** With a connection for each request in flight, about half of a gateway's time and four fifths of the generator's went to one read and one write on a cold socket.
A hang-up also cost a handshake.

**Result.** A gateway takes 14 to 16 µs a request, against 31 to 39 over HTTP/1.1, and the generator 8 to 9, against 27 to 35. The aim of a third of 37f6551's CPU for the whole cluster is missed at 150,000 requests/s.

## Whose server

`go test ./internal/transport/h2 -bench . -cpu 1` times both ends on canned answers, 100 requests at a time, with one client. Three runs, on a busy Xeon:

| | µs a request |
|---|---|
| The library's server, through `net/http` | 48, 44, 47 |
| **A session on its framer and decoder (kept)** | 2.4, 1.9, 1.7 |
| Encoding an answer's nine headers with `hpack.Encoder` | 1.03, 0.97, 1.05 |
| **With a table that never evicts (kept)** | 0.25, 0.25, 0.24 |

The library's server alone would cost more than the whole budget. The session has no socket and no goroutine, so the gateway, the generator and the checker share it.
An answer is only appended to its connection's output, and the loop writes each connection once in a turn. System calls are now 4% of a gateway's profile, and HTTP/2 itself about a quarter.

| Later change, by itself | Gain |
|---|---|
| Streams in a ring, not a map (`d602ad1a`) | Reading and sending fell from 27.4% of the gateway's profile to 24.6%, in one profile each |
| Copying a decoded header by its two strings | 2.39, 2.24, 2.39, 2.43 µs in the benchmark, against 2.23, 2.23, 2.21, 2.27 |

## Results

The command is [below](#with-and-without-tls). The first sitting ran 37f6551 and d602ad1a in turn. The second ran bab523b0 with the two changes for [storms](#a-storm-on-a-full-gateway).
Other work on gateways and stores lies between all three, so only rows of one commit show what the protocol gains. Totals include controllers. Every run passed the check, and none was long enough to flush.

| Sitting | Protocol | Total, µs | Gateways | p99 above the floor, ms: reads | Writes |
|---|---|---|---|---|---|
| 1, 37f6551 | HTTP/1.1 | 96.6, 87.5, 94.0 | 44.5, 39.9, 43.5 | 798, 110, 112 | 806, 47, 49 |
| 1 | HTTP/1.1 | 65.8, 69.7, 69.6 | 30.9, 32.4, 32.8 | 16, 16, 16 | 37, 37, 37 |
| 1 | HTTP/2 | 51.5, 51.3, 49.7 | 14.7, 14.6, 14.2 | 14, 14, 14 | 35, 35, 35 |
| 1 | HTTP/2, TLS | 52.6, 52.1, 50.7 | 15.8, 15.1, 14.8 | 15, 15, 14 | 36, 36, 35 |
| 2 | HTTP/1.1, TLS | 75.8, 72.9, 67.3 | 39.3, 38.9, 35.9 | 25, 23, 17 | 51, 49, 39 |
| 2 | HTTP/2, TLS | 44.4 | 13.4 | 16 | 41 |
| 2, at 600,000/s | HTTP/2, TLS | 30.6 | 12.3 | 50 | 99 |

In 37f6551's first run the vCPUs waited for the host, and 6,029 requests failed. None failed in any other.
In the first sitting HTTP/1.1 with TLS seemed to cost gateways 56 to 63 µs. The generator had been given 3 s for 75,000 handshakes, and now has 12.

One load process drove 100,000 requests/s with TLS at 7.5 to 8.1 µs each. None was late in two runs, and 1.1% in the third. At 600,000/s the generator took 5.3 cores.
Over HTTP/1.1 it would take 17, [nearly all in the kernel](load-generator.md), so that rate is out of reach on 32.

## A reset that comes late

A gateway must not [run a write whose caller left during its pause](bugs/stale-writes.md). A reset follows its request, and may be stuck behind a full window. But a ping comes back behind all that the caller had sent.
So writes that lay unattended wait for one, which needs none of HTTP/1.1's marks and probes.

A write that was already held can be released by a route before its reset is read. So after a pause of 0.5 s, a write counts as deserted while its connection has unread input or that ping is out.
Its caller may then get 503 or 504 though it stayed. Parking such writes in the dispatcher would spare that retry, and was not built.

## A storm on a full gateway

We guessed that refusing a long queue's requests would be enough. But a refusal went through the whole handler, and so cost over half of a request. Nor does a storm need new connections, which is where HTTP/1.1's is rationed.

One gateway shared a core with nine busy loops, which left it about 8,000 requests/s. It got 4,000 a second, four times that for 10 s, and retries up to three times the new requests, from callers who hang up after 1 s.

| Design | Served a second in the surge, each run's mean | After it |
|---|---|---|
| No refusal | 1,100; 1,100; 1,100 | nothing, for as long as retries went on |
| 429 once a ping is 0.5 s late | 1,400 | the same |
| Refuse unparsed, and until the queue is short again | 1,200; 2,800; 1,200 | recovered in 1 to 6 s |
| Also a queue of 0.15 s and a turn of 50 ms once a caller has hung up; otherwise 1 s | 4,900; 3,800; 3,400 | recovered within 1 s |
| **The same, but otherwise 0.5 s (kept)** | 5,800; 3,800; 3,900 | recovered within 1 s |

There is still a dip of one or two seconds, nearly to nothing, before the first hang-up is read. A refusal costs about a tenth of a request, so a storm of ten times a gateway's capacity would leave nothing.
`REFUSED_STREAM` would be a little cheaper, but is not the API's answer, and has no `Retry-After`.

## Other clients

curl 7.88, Node 20, Java 17, HAProxy 2.6 and h2load were run against a lab, with TLS and without. h2spec passes all 145 cases with TLS. Without, a wrong preface gets HTTP/1.1's 400, which fails one.

- **curl lost the 413 or 401 of a long upload** when a reset followed the answer, as the standard allows. The rest of such a request is now discarded, for up to 10 s.
- **Java's client** has no prior knowledge. `Upgrade: h2c` is deprecated and was not built, so without TLS it stays on HTTP/1.1.
- **The Go client** cannot assume prior knowledge, or released programs behind a plain proxy would break. It asks by a `Connection` option, which proxies drop, and tries a health check before any payment.
  It pings after 2 s of silence and gives up 3 s later, so a dead connection is gone when its gateway's 5 s of avoidance end.

## With and without TLS

CPU per request in µs, over three runs of each row on 32 idle AMD EPYC vCPUs. Each passed the check. [Above](#results) are the commits and latencies.

```sh
cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 2s --duration 5s --cut none
```

| Flags | Gateways | Stores | Generator |
|---|---|---|---|
| none | 31 to 33 | 33 to 35 | 27 to 28 |
| `--https` | 36 to 39 | 30 to 35 | 33 to 35 |
| `--http2` | 14 to 15 | 33 to 34 | 8 |
| `--http2 --https` | 15 to 16 | 34 to 35 | 9 |

On that machine `check` took 40 s and 0.7 GiB for 15 million attempts on 11 million ledgers, in one run.

## Limits of a connection

- Priorities are ignored, and trailers get 400.
- A reset stream, or a closed or half-closed connection, is a caller who hung up.
- A gateway whose drain has ended, or that closes an idle connection, sends `GOAWAY` twice, and answers every stream up to the second.
- After a pause, a gateway uses a ping to learn whether callers have hung up.
- The stream after the 4,096th gets `REFUSED_STREAM`, and is not applied. A connection may have 16,384 requests in progress, including those just reset, and 128 KiB of frames for one request's headers.
