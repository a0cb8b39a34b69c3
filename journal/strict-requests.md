# Every part of a request is honoured or refused

## The problem

The first release was strict about the parts that it read, and never looked at the rest. On a lab of c6eda86,
`withdrawals?dry_run=true` moved money, as did a withdrawal with a stale `If-Match`, and one whose key came in a chunked trailer.
`entries?befor=2` gave the newest entries. After `Transfer-Encoding: identity` the body ran as a second request. Behind nginx with
`proxy_pass http://gw/;`, a withdrawal from `x/../bob` debited bob.

The tests missed these because their callers were our own: they sent wrong values for known names, and never an unknown name. The
fuzz test compared the command with the body, and never asked what had been left unread. The simulator starts below HTTP.

## Options

1. **A list of what each endpoint allows.** It can drift from the code: a name on the list that nothing reads is the same bug again.
2. **Take, then refuse the rest.** The code that honours a part removes it, and one step at the end refuses what is left. A new
   endpoint is strict without anyone thinking of it. We built only this one.
3. **Refuse every unknown header too.** Proxies and tracers add their own, so this would break correct deployments. We refuse those
   that change what is asked: `If-*`, ranges, encodings, method overrides and our own prefix. A private `X-Dry-Run` is still not read.

Two exceptions are deliberate. Some libraries put an `Idempotency-Key` on every request, and those that move no money are safe to repeat
anyway. And a refused query on `/readyz` would take every gateway out of its balancer at once.

## What it costs

fasthttp drops `Transfer-Encoding: identity` as it parses, so the gateway makes a second pass over the headers as they were sent. That
pass also replaces three searches by name. Reading and parsing one request on a busy shared machine, eight alternating runs each:

| | c6eda86, least and median | now |
|---|---|---|
| balance read | 0.63, 0.78 µs | 0.66, 0.97 µs |
| deposit | 1.43, 1.96 µs | 1.93, 2.29 µs |

That is under 1% of a request's 60 µs. The first version let the table of headers escape to the heap, 160 bytes a request; the parser
now holds it by value, and allocations are as before.

## If-Match

The version is no part of what a key stands for. If it were, a caller who read the account again before a retry would get `key_reused`
and not its result. The 412 is recorded under the key: otherwise `If-Match: "8"`, refused at version 7, could be applied by a delayed
attempt at version 8, after its caller had been told no.

The gateway sends no `ETag`. Caching clients would answer it with `If-None-Match`, which is refused, and the version is in the body.

## Rewritten paths

The gateway cannot see what a proxy has removed. Forbidding `/` and `..` in ids would break the contract and existing accounts, so a
caller repeats the id in a header. Two more cases followed from the first. A key in the path has the same fault: cancelling `x/../k`
would cancel another payment, so it has a header too. And the id `../../healthz` turns a balance read into a 200 that parses as an empty
account, so the headers are refused wherever the path has no such name.

## What is refused, and what is ignored

- A body is one JSON object, in valid UTF-8, with nothing after it. `1.0`, `1e3` and `"1"` are not amounts.
- Spaces and tabs at the ends of a key are no part of it, in a header or in a path. Those of an id count.
- What a request does not take gets 400: an unknown or repeated field, parameter, `If-*` or `Cellgate-*` header, a body, `Range`, `Content-Range`,   `Content-Encoding` or a method override. A spare `Idempotency-Key`, a health check's query or body, and other headers are ignored.
- In HTTP/1.1 a connection's requests are served one at a time. Pipelining, chunked bodies without trailers, `Expect: 100-continue`, `HEAD` and HTTP/1.0 work.
- Every answer has `Cache-Control: no-store`. A replay is marked `Idempotent-Replayed: true`, and so can a first request be, if the gateway resent it. Every field of the body is part of the request that a key stands for, and no header is.
- Without a valid token, over 4 KiB of body gets 401, or 413 if chunked. `--max-connections` defaults to the limit on open files less 1,280. The next 256 connections get 429, and the rest are closed unread.
