# Finding one request, and scoping tokens

## The request log

A gateway logged nothing about requests, so "why did this payment take a second?" had no answer.

| Option | Why, or why not |
|---|---|
| Log every request | 150,000 lines a second, each a write on hosts whose cost is system calls. |
| Sample, or export spans | The one request that someone asks about is seldom in the sample. Spans from routers and stores need an id in each attempt. |
| **Decide at the end, in the gateway** | Chosen. The dispatcher already knows when it sent each attempt, and reads no more clocks. |

The other two were not built. The price is that `last_attempt_ms` does not split routers, network and store: their metrics must.

`BenchmarkRequest` in `route` and `gateway` has the same allocations before and after (3, and 17 to 23). A job is 64 bytes larger. Its time,
0.6 to 1.0 µs in four alternating runs on a busy machine, showed no difference. The two headers are copied into memory that the connection keeps.

One budget of lines would let a storm of 429s, or a caller with no token, hide the 504s that matter most. So each reason has its own.

In a lab with routers, a deposit whose standby was paused took curl 815 ms. Its line had 812 ms: 681 in earlier attempts, and 131 in the last.

## Scopes

An endpoint lists scopes of which any one will do, since a payer and a depositor must both be able to open an account and cancel a key. A
ladder (read, then pay, then create money) is simpler, but would let a top-up service move everyone's money. An endpoint with no scopes
refuses every named token, so one that is added later starts closed.

Names are in the file of sites and not in flags, so that one file shows who may do what. `init` adopts a token that it finds in `secrets/`, and so
a name that was removed and added again would have revived a leaked token. Removal therefore deletes the file.

## The fields of a request's line, and notes on metrics

- `reason` is `slow`, `failed` (500, 504), `refused` (429, 503), `unknown_token`, `denied` (a token that has expired, lacks the right or is past its rate), or `invalid`, which is logged only with an id. Each gets 10 lines a second, after a burst of 200.
- A refused token's line has `detail`, and `from`, the connection's address.
- `caller` is the token's name. `cell`, `store`, `via` and `attempts` say where the last attempt went, and `held` that it met a switch.
- `total_ms` is the sum of `reading_ms`, `gateway_ms`, `unsent_ms`, `earlier_attempts_ms` and `last_attempt_ms`, which covers routers, network and stores.
- In `cell_work` an answer is one unit, and one more for each 256 bytes. So is a batch of arriving transfers, with one more for each 64 bytes. `store_work` also counts log entries. `request_seconds` leaves out any wait for a settlement. Reads cost more once `resident_bytes` is half of `--memory-mib`.
- The server of metrics takes 32 connections and 50 requests a second, and the admin API 256 and 500.
