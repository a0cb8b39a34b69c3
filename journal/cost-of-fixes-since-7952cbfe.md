# What the fixes since 7952cbfe cost

**The problem.** Several fixes add work to each request: a copy of every row that an application reads, a lock for each read of a segment, a check for a full disk, and the counting of HTTP/2's memory. The first write after a move also waits for [word from the standby](bugs/lost-promotion-loses-writes.md). Each stays whatever it costs, but we wanted to know.

**Method.** The two builds ran in turn, four times, on 32 AMD EPYC vCPUs that ran nothing else. Each run was [the large machine's command](../docs/results.md#one-large-machine), and then the same with `--http2`. Every run passed the check, and no request failed at a surviving site.

| | 7952cbfe | 92a8e50d |
|---|---|---|
| Outage, s | 0.397, 0.408, 0.407, 0.408 | **0.414, 0.443, 0.432, 0.450** |
| Over HTTP/2 | 0.401, 0.402, 0.417, 0.400 | **0.440, 0.436, 0.417, 0.437** |
| Server CPU per request, µs | 52.5, 55.1, 53.2, 54.5 | 53.3, 56.3, 55.3, 53.4 |
| Over HTTP/2 | 33.9, 35.2, 34.7, 37.2 | 35.6, 34.2, 33.9, 34.8 |
| Writes' p99 above the floor, ms | 31.9, 34.9, 33.5, 34.2 | **35.2, 35.2, 36.3, 38.2** |
| Over HTTP/2 | 27.5, 27.5, 27.7, 28.9 | 28.0, 27.5, 26.9, 28.6 |
| A gateway's peak memory over HTTP/2, MiB | 119, 115, 109, 132 | **135, 148, 134, 139** |

The outage is about 30 ms longer, which fits that one more trip between sites. The CPU differs by less than its runs do. No fix was timed by itself, and the added memory was not traced.
These runs neither flush nor read segments, so they say nothing of the fixes to those.

## Again, on 16ea74f0

Later fixes added a read for accounts with holds, and a look at the clock for each batch of messages. These three pairs ran on a slower host, and other tenants took CPU from the first two. Every run passed the check.

| | 7952cbfe | 16ea74f0 |
|---|---|---|
| Outage, s | 0.545, 0.437, 0.465 | 0.499, 0.504, 0.459 |
| Server CPU per request, µs | 101.7, 83.0, 69.1 | 81.7, 81.2, **73.6** |
| Writes' p99 above the floor, ms | 112, 70, 48 | 54, 66, **51** |

The one quiet pair has 6% more CPU, most of it in the stores. One pair cannot tell that from noise.

## On c50ab04d

This adds longer leases for full pairs, a byte in each reply, and a failover with fewer syncs. Every run passed the check, on a quiet host.

| | 7952cbfe | c50ab04d |
|---|---|---|
| Outage, s | 0.399, 0.416, 0.424 | **0.419, 0.443, 0.458** |
| Server CPU per request, µs | 55.2, 54.8, 52.4 | 53.7, 53.9, 54.7 |

Three earlier pairs, of 4492af6f, met a host where the vCPUs waited for about 40% of their time, and the generator was late with most attempts.

| | 7952cbfe | 4492af6f |
|---|---|---|
| Outage, s | 3.3, 2.1, 4.7 | **6.1, 7.7, 3.3** |
| Failed requests at surviving sites | 11,756, 3,597, 3,283 | 331, 488, 724 |
| Server CPU per request, µs | 118, 95, 84 | 94, 100, 99 |

So on starved machines the outage may be longer. The lease explains 0.8 s of that at most, and the rest was not traced.

## On 6789c9ab

This adds a few bytes to each append and its answer, a look for late timers at each call, and a lookup of neglected cells at each write. No request failed at a surviving site. The host was busier in the first run of 7952cbfe and the last of 6789c9ab.

| | 7952cbfe | 6789c9ab |
|---|---|---|
| Outage, s | 0.430, 0.408, 0.410 | **0.454, 0.439, 0.420** |
| Server CPU per request, µs | 60.1, 56.6, 55.6 | 57.7, **58.9, 62.3** |
| Writes' p99 above the floor, ms | 38.6, 37.1, 34.2 | 36.3, 37.8, **93.9** |

Between the quiet runs that is about 4% more CPU, mostly in the stores.

## On 667048d5

This adds a backoff of unanswered probes, and gossip of commits. Every run passed the check, and no request failed at a surviving site. The host was busier in the first pair.

| | 7952cbfe | 667048d5 |
|---|---|---|
| Outage, s | 0.422, 0.402, 0.443 | **0.473, 0.416**, 0.426 |
| Server CPU per request, µs | 57.9, 51.8, 51.9 | 57.7, **53.1, 53.3** |
| Writes' p99 above the floor, ms | 38.2, 31.9, 32.5 | 36.7, **34.2, 33.5** |

That is about 3% more CPU, in the stores. Over all the quiet pairs above, the outage is about 0.03 s longer.

## On 0b326a9a

This adds a look for late flushes at each append, a standby's retries by row, and the leader's search of the events for each cell that closes. Every run passed the check, and no request failed at a surviving site. The host was busier in the first pair.

| | 7952cbfe | 0b326a9a |
|---|---|---|
| Outage, s | 0.414, 0.409, 0.399 | **0.463, 0.454, 0.436** |
| Server CPU per request, µs | 60.2, 51.3, 51.9 | 59.1, **52.0, 55.4** |
| Writes' p99 above the floor, ms | 38.6, 31.9, 33.2 | **39.7, 33.2, 36.3** |

The outage is 0.04 s longer in each pair, and the CPU from 2% less to 7% more.
