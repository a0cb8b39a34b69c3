# A wrong state was served to reads

**Found** among the gaps of [the standby's check](../follower-check.md), which sees only what writes rest on. A home whose state had gone wrong under good checksums answered reads from it for as long as nobody wrote that key.
`TestAWrongStateIsNotRead` shows it.

## Options

| Option | Verdict |
|---|---|
| Have the standby check every read before its answer | The only one with no window. It adds the pair's round trip, 60 to 180 ms, to every read, which is what the lease exists to save |
| The same, with a cache of values already agreed | A cell has 156,000 accounts at full size, so most reads would still miss. As entries they would cost what writes do, most of all just after a failover |
| Check each read after its answer | Finds only what has just been served wrongly |
| Send every key and value in the background, as an entry's reads | No new message, but whole ledgers cross the wide area for ever, and idle logs grow |
| **Sweep by hashes, and check the reads of what was never swept** | Chosen |

The first four were weighed by argument, and not built.

## The sweep

The home hashes up to 1,024 keys and values as they will be at the end of its log, and sends the hash with its next Append. The standby does the same at that position. If they differ, it returns its keys, since the home may lack one.
The home then appends an entry that reads both lists, and from there it is an ordinary dispute. So the sweep decides nothing, and no safety rule changes.

Each worker begins one stretch a second, among all its homes. While either of a pair has keys that were never compared, it begins one every 50 ms. A round of a million keys thus takes 17 minutes for each home on the worker.

**A wrong guess:** that a stretch could end at the home's next key. A row that only the standby had, just there, was in no stretch. `TestTheSweepFindsEachKindOfWrongRow` found that.

A scan used to sort all of a write buffer's keys in its range, up to 32 MiB of them, before the first visit. It now sorts them in growing parts.

## Reads before the first sweep

A state is most likely to be wrong when it has just come from a disk or from another store. Each copy knows the least key that it has not compared since then. A read of a key from there on is answered only once an entry that reads the same keys has committed.
Accounts sort first, so balances are soon free of this. A standby sweeps too, so after a failover its reads do not wait.

## What it cannot cover

- A value that goes wrong in a running home after it was swept is served until the sweep returns, or a write rests on it. Only the first option closes that. [Digests in the log](../integrity.md) later did: see `TestAStateThatGoesWrongInServiceIsNotRead`.
- A standby that is filling or replaying can check nothing, and one that was copied from a wrong home agrees with it. The spare is asked only in a dispute, and `verify` compares all three.
- Before the first sweep: a row that `ScanOlder` lacks, which [its caller must notice](lost-row-is-read-as-absent.md) and the wallet does, and a value that a write under way overwrites unread.

## Cost

Two labs ran side by side on one very busy machine: five stores, a million accounts, 4,000 requests/s of reference traffic, one round of 40 s.

| | Without | With |
|---|---|---|
| Stores' CPU for each request | 224 µs | 233 µs |
| Reads, p50 and p99 | 58.7 and 110.2 ms | 58.7 and 111.3 ms |
| Writes, p50 and p99 | 144.4 and 231.0 ms | 145.8 and 231.0 ms |

Until the first sweep reached a ledger, every page of it at first cost an entry, and a lookup of each line at both of the pair. An independent tester measured that on six shared cores, with 2,500 pages a second of `limit=1000`
over 4,000 accounts, beside 200 writes and 200 balance reads. With 8 million entries the sweep had not ended after 110 s. Pages of the default 20 were not measured.

| | Pages refused with 429 | Writes, p50 | Stores' cores |
|---|---|---|---|
| Just started, 4 million entries | 49% | 340 to 720 ms | 0.47 |
| The same, once swept | 0 | 140 ms | 0.28 |
| Just started, 8 million | 47% | 260 to 320 ms | 0.58 |
| be58afb, which checks no read, 8 million | 0 | 147 ms | 0.30 |

A home now remembers the range of each long scan that has passed the check, and counts it as swept. So a line costs that once in a term, whatever the rate of pages. It keeps up to 4,096 ranges,
and only once its standby has agreed on a stretch and is keeping up, since one that is replaying takes entries unchecked. `TestARowOfALongPageIsCheckedOnce` shows it.

The same load ran once more with 4 million entries, in three steps from the start, on a machine so busy that the generator fell short of its rate. The first reading of each ledger is as dear as before.

| Step | 516a679: pages served, and refused | Writes, p50 | Remembering: pages served, and refused | Writes, p50 |
|---|---|---|---|---|
| 1 | 4,334 and 6,912 | 441 ms | 2,630 and 0 | 1,922 ms |
| 2 | 4,789 and 900 | 430 ms | 8,939 and 0 | 433 ms |
| 3 | 5,110 and 267 | 1,141 ms | 12,163 and 0 | 249 ms |

A [scan key](wrong-outbox-is-paid.md) for each page would send a hash in place of the lines. It was not built: an exact scan searches the standby's whole write buffer, which pages avoid with `ScanOlder`,
and a scan of the older layer alone need not be the same at two stores.

`Append` and `Ack` each gain a field. A standby of ee73f9b does not answer it, so a newer home checks all its reads until that store is upgraded.

The drill `wrong-state` waited for the wrong store to be home before it took a spare away. The sweep now outvotes that store first. The drill holds failback instead, demands that the cells close with no request, and then reads all through the failback.
`TestPlantedFaultsAreFound` now plants its odd copy at the spare, for the same reason.
