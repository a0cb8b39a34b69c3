# Everything else that users call

The reference mix has five kinds of request. This times the rest, to find what has been neglected.

## Method

37f6551 and 6dc728f0 each ran three times, in the order old, new, new, old, old, new. A lab of five sites with one store and one gateway each shared **two cores of a busy machine** with its caller.
Runs of one build differ by up to twice, so only gaps whose ranges do not overlap mean anything. Each figure is a median, with the range.

## Commands

Small is 1,000 accounts. Large is a million, with about 1.1 million entries. Times are in seconds.

| | 37f6551 | 6dc728f0 |
|---|---|---|
| `import`, small | 0.75 (0.71 to 0.80) | 0.63 (0.61 to 0.66) |
| `import --dry-run`, large | 1.0 (0.8 to 1.2) | **2.4 (2.3 to 2.7)** |
| `import`, large | 6.9 (5.9 to 7.3) | **10.0 (9.0 to 11.5)** |
| `export entries`, small | 0.06 | 0.06 |
| `export accounts`, large | 0.65 (0.47 to 0.81) | 0.68 (0.63 to 0.76) |
| `export entries`, large; the new lab had 7% more | 1.4 (1.1 to 1.9) | **2.1 (1.9 to 2.2)** |
| `backup start`, small | 6.0 (5.9 to 6.1) | 4.5 (3.5 to 4.8) |
| `backup start`, large | 9.3 (7.9 to 11.1) | 7.9 (5.8 to 9.0) |
| `backup stop`, large | 2.6 (2.5 to 2.9) | 2.8 (2.6 to 2.9) |
| `restore`, large | 6.0 (5.9 to 7.6) | **10.0 (9.9 to 10.0)** |
| `verify --cpu 100`, small | 15.6 (14.7 to 16.6) | 12.6 (11.3 to 15.9) |
| `verify --cpu 100`, large | 14.0 (13.1 to 21.7) | 14.8 (13.5 to 14.9) |
| `check`, of 48,000 requests | 5.4 (5.2 to 6.9) | 3.9 (3.9 to 4.0) |
| `status` | 0.11 (0.07 to 0.11) | 0.10 (0.09 to 0.14) |

A small restore and a large check were not timed.

## Requests

1,500 callers (50 for long pages) sent one kind over HTTP/1.1 for 2 s, in this order, straight after the large import. Only the status of each answer was checked, and none failed.
The figure is the CPU of stores and gateways for each request, in µs. It includes their fixed costs, and whatever they flushed meanwhile.

| | 37f6551 | 6dc728f0 |
|---|---|---|
| Opening an account | 249 (218 to 324) | 289 (253 to 348) |
| Balance | 69 (62 to 86) | **124 (100 to 125)** |
| Page of up to 20 | 67 (62 to 85) | **124 (114 to 138)** |
| Deposit | 226 (193 to 364) | 340 (230 to 418) |
| Withdrawal | 189 (184 to 269) | 274 (242 to 340) |
| Transfer | 276 (254 to 361) | **408 (390 to 431)** |
| Replay | 188 (179 to 202) | 123 (78 to 136) |
| Lookup of a key | 105 (71 to 191) | 95 (86 to 102) |
| Cancel | 170 (137 to 292) | 213 (207 to 222) |
| `GET /v1/cells` | 154 (113 to 192) | 72 (66 to 79) |
| Deposits to one account | 185 (151 to 185) | 116 (114 to 136) |
| Transfers to one account | 448 (368 to 529) | 345 (225 to 520) |
| Page of 1,000 | 3,495 (3,464 to 4,149) | 3,502 (2,701 to 3,876) |
| Transfer that waits to settle | | 613 (483 to 864) |
| Transfer with a fee, to one platform | | 394 (342 to 471) |
| Hold | | 328 (300 to 364) |
| Hold and capture | | 791 (685 to 863) |
| Change of status | | 299 (243 to 344) |
| Statement | | 176 (115 to 248) |
| appkit, on a new lab of cards: a write | 343 (230 to 428) | 467 (388 to 569) |
| appkit: a read | 121 (74 to 161) | 141 (82 to 168) |
| appkit: hold and capture, which now sets and cancels a timer | 806 (697 to 1,006) | 1,036 (1,000 to 1,254) |

## The worst gap: checking an import

The refusal of ids that a tool has rewritten ran three searches for dates on every id with a hyphen, and the search for sums ran four more on each row whose balance equalled its number. Tests of a byte or a length now come first, and refuse the same ids.
A million rows took 2.4 and 2.5 s to check, and now take 1.4 and 1.5. With balances that count up, it is 3.5 and 3.9 s against 1.3 and 1.4. One later run had `import --dry-run` at 1.35 s and `import` at 7.6, beside 37f6551's 1.41 and 8.1.

## The second pass

17d1f492 against 37f6551, alternately, three times each, on the same two cores while the whole test suite ran at low priority on all. Each figure is in seconds, in the order of the runs.
Large is an import of a million accounts and 10 s of traffic; each build reads an archive of its own. Tiny is 1,000 accounts. `verify` has no `--cpu`.

| | 37f6551 | 17d1f492 |
|---|---|---|
| `restore`, large | 6.4, 5.5, 5.9 | 4.9, 5.5, **6.6** |
| `restore`, tiny | 3.8, 3.5, 2.9 | 2.2, 2.3, 1.9 |
| `export entries`, large | 1.4, 1.7, 0.9 | **1.7**, 0.8, 0.6 |
| its CPU | 2.5, 2.6, 1.7 | 1.2, 1.4, 1.2 |
| `export entries`, tiny | 0.11, 0.05, 0.06 | 0.10, 0.06, 0.06 |
| First `verify`, tiny | 15.5, 16.7, 15.3 | 7.4, 10.6, 7.6 |
| The next | 5.1, 4.5, 3.4 | 2.8, 2.8, 3.3 |
| `backup start`, tiny | 7.0, 6.8, 5.8 | 5.4, 4.4, 4.4 |

A large restore is level with 37f6551's, and not faster. `check` of 743,000 attempts and 459,000 ledgers took 17.5 s, with 7.6 of its own CPU, in one run.

### An idle store uses its machine

On real machines five idle stores of eight cores took 217 s to make their first cut, at 1.2 cells a second. Each store took its snapshots on one goroutine, which rested three times as long as it worked: a thirty-second of the machine.
`verify` had the same shape, with its 25% of a core, and opened its 154 views one after another.

Both now run on a `crew`, with a worker for each idle core and no rests. A store is idle while it is calm and has under about 400 requests a second. It keeps one core back, and gives eight at most, for the sake of memory.
If callers return, the workers rest again at their next step, each by their number, and all but one leave after their cell. Later snapshots, and a `verify` with `--cpu`, keep their pace.

- **Calm alone was not taken for idle.** A store at its peak is calm too, and its callers would feel seven busy cores before the pressure showed.
- **The gain on a large machine is not measured.** In a lab on two cores each store has one idle core, and the five share two, so the rows above are bound by CPU. With a large import there, `backup start` took 13.2 s against 10.8, in one run each.
  On eight cores the snapshots may go up to 28 times as fast. The next bounds should be the archive's bandwidth, and the leader, which reads the whole first cut on half of one thread before `start` returns.
- The `verify` rows include 99b245a1, which takes a wait for the disk as rest. With neither change, tiny runs took 12.3 and 4.3 s.
- With 500 requests a second arriving in the middle of a `verify` and going on through a first cut, the verdict was sound and no request failed.
- `backup start` had used 40 s of CPU in those 217, as it asked all five members for their status five times a second. It now slows to once a second. That too was not timed at that size.

### Restore

Its roofline is the stores' CPU. A row is hashed five times and buffered three times, is logged on three disks and crosses TLS four times. At an estimated 1.3 µs in all, the large archive's 2.3 million rows need 3 s of CPU. The stores spend 4.8 to 7.1, of which over one is their idle cost.
The second bound is latency: 48 cells with one step of 512 KiB each, in a commit of about 100 ms, make 250 MB/s however large the cluster is.

| Change | Gain |
|---|---|
| Surveying, closing and opening go for all cells at once, within each member's limit on calls, and not in six waves each | The tiny row; that archive has too few rows for the next change to count |
| A home keeps the highest key of each table, and not one for all. Accounts sort beneath the ledger but now come after its segment, so each had cost a lookup on the home and the standby. A step's entry is also allocated once | Within the noise of these runs. The home's share of the stores' profile was 7% afterwards, and 13% before on another archive |
| A pool for the rings of pending changes, whose growth was 6 to 9% of that profile | Not kept: a pure package may not use `sync`, and runs with and without it overlap |

Up to a third of the stores' time was the kernel clearing huge pages as their heaps first grew. Rows of a cell's second and later segments, and of the log, still need their lookups; the labs here had few of them.

### Export

It is bound by garbage: `Table.Row` boxes each value. The CPU for a million entries, three runs each:

| | Seconds |
|---|---|
| 37f6551 | 2.2 to 2.5 |
| Before (two runs) | 2.2 to 2.6 |
| A backwards read notes offsets and not slices; times use the fast path for RFC 3339 | 2.0 |
| And a ballast of 32 MiB, and no search of text that starts with a letter | 1.3 |

### Requests after an import

Flushes are a part of the cost, and not most of it. At 4,000 requests a second for 150 s after a large import they took 2 to 7% of the stores' CPU, and 14% in the worst two seconds of those looked at.
At saturation they took 2 to 31%. Over half of that is each copy's first flush, which creates its database: Pebble raises the format one version at a time, with a marker file for each. A tiny cluster's first `verify` waits for the same 768 creations.

But in one run of each build a balance cost 99 to 277 µs against 52 to 99, and over 130 even with next to no flush. System calls were 45% of the stores' samples against 18%.
A store now runs on both of the lab's cores where 37f6551 took one, so five of them may simply crowd each other. That was not tested.

### Refusals of files

Resaved and mistyped variants of each file that users write left these without a cause. A plan's wrong type was told in Go's words, and a missing number was one of five. An empty file of hosts had "0 sites".
A missing profile, a missing key and capital letters in S3's credentials shared one message, and an import's row with no id was told its length. Each now names its cause, or is read, as are lines that end in a lone CR.

## The third pass

On four cores, in the order old, new, new, old, old, new, in seconds. Large is a million accounts and ran 42abda16. Small is 1,000 and ran ad5a30a3, and its last three runs had other work beside them.

| | 37f6551 | New |
|---|---|---|
| `import`, large | 3.9, 3.8, 3.5 | 3.6, **4.2, 4.5** |
| `export entries`, large | 0.77, 0.77, 0.71 | 0.35, 0.50, 0.66 |
| `verify`, large | 12.7, 13.2, 14.9 | 6.5, 5.0, 9.0 |
| `restore`, large | 3.3, 3.4, 3.5 | 3.1, 3.2, 2.4 |
| `import`, small | 0.57, 0.77, 1.17 | 0.60, 0.55, 0.59 |
| `export entries`, small | 0.33, 0.28, 0.37 | 0.15, 0.14, 0.13 |
| `verify`, small | 11.7, 14.9, 13.5 | 4.8, 4.1, 5.8 |
| `restore`, small | 3.5, 3.0, 3.1 | 1.7, 2.0, 2.3 |

The gap that grows with a cluster is the restore's 48 cells at once. ad5a30a3 loads nine for each store, if the command has 64 MiB for each, and a member reads a step into a buffer of its size. The two were not timed apart.
With 15 stores on 32 cores, an archive of 1.6 GB took 12.1, 12.3 and 10.2 s, against 18.8, 14.4 and 14.8 for the commit before. The first of each was verified, and sound. Five stores load as many cells as before.

## Still open

- The first cut, `verify` and `restore` on machines with cores to spare, and a restore of a history with many segments.
- The cost of a request in a saturated lab on two cores.
- A large import, and a large restore into five stores, which [are about level](store-costs-second-pass.md#restore). Their stores use up to half as much CPU again as 37f6551's.
