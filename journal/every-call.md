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

## Still open

- **Requests after an import.** We took the dearer reads for a regression. But in one later run a balance cost 75 µs at once, 218 some 20 s later, and 56 after that, where 37f6551 had 88, 81 and 69. So something in the background, probably the flush of the import, lands on whichever kind is being timed. Two seconds are too short to tell whether transfers really cost more.
- **`restore`.** A later run on an archive of the import alone took 6.3 s. A store's profile was flat: running the rows, applying them and system calls each had about a fifth. The gap is not explained.
- **`verify` of next to nothing** is the furthest from what the machine could do, in both builds. A store opens its 154 views one after another, and each waits for a flush's syncs: 6.8 s of 9.0 in one run, and 0.3 of 2.5 when it was repeated with nothing to flush. Opening several at once would put more syncs beside the callers' log, and was not tried.
