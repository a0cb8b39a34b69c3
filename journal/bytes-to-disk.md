# Where a transfer's bytes go

## The problem

The aim is 2 kB to disk for a transfer, over its three copies. [Segments](segments.md) had left it at 2.4 to 2.7. **That figure was too low.** Its 843 bytes of log came from a lab of four cells at 8,000 transfers a second, where a quarter of them stay in their cell, and many share each entry. One of 256 cells gets about 100 a second at the peak.

## The account

`BenchmarkHistory` now logs its entries too, and counts each write by its purpose (cb2cff21). Its entries are made up, in the wallet's shapes: a debit, a credit and a settlement, in two records. Real credits and settlements sometimes share an entry, so the log is a little overstated.

```sh
go test ./internal/store/storage -run xxx -bench History/client -benchtime 1500000x
```

| Bytes for each copy | `load`: keys of 17 characters | `client`: 26 | `peak`: 32 | `calm`: 32, with 200,000 transfers |
|---|---|---|---|---|
| Log | 416 | 452 | 476 | 482 |
| Flushes of the hot state | 75 | 75 | 75 | 89 |
| Its compactions | 39 | 42 | 41 | 515 |
| Segments | 193 | 221 | 240 | 251 |
| Their merges | 122 | 142 | 155 | 208 |
| **Three copies, kB** | **2.5** | **2.8** | **3.0** | **4.6** |
| Padding of syncs to whole pages, for each copy | 256 | 256 | 256 | 2,052 |
| With that, kB | 3.3 | 3.6 | 3.7 | 10.8 |

- A third of the rows had not been merged yet. In the long run that adds 0.2 kB.
- Padding is one page for each sync, whatever it holds: 1 MB/s for a store at 250 syncs a second. The benchmark assumes 16 transfers to a sync, or 2 when calm.
- Of the log's 452 bytes, 72 are digests and about 50 are frames and headers. The key is there four times: in both ledger lines, its own row and the outbox's.
- None of these runs wrote an index. Once filters outgrow the memory, each rebuilding writes 30 bytes for every transfer that it covers.

## Tried

| Option | Saves, for each copy | Costs | |
|---|---|---|---|
| Packing each record with S2 (7319e9e0) | 81 of the log's 452, all from the debit | 0.38 µs on each copy's worker | Reverted |
| Starting a batch at a new page if it would cross one (1c6c06b4) | 133 of the padding's 256; when calm, 379 of 2,052 | By arithmetic the log's files fill a quarter faster, so they reach less far back for a returning site, and a start reads more | Reverted |
| Huffman coding of a segment's blocks | 19% of a block of ledger lines | 15 µs to write a block, and 3.6 to 6.5 to read one. A page reads eight, in 50 µs | Only timed |
| Never merging | All of the merges | [Twice the reads and time for a page](segments.md#measured) | Measured earlier |
| No log at a spare | A third of the log and padding | The third copy would not be durable | Not built |

**A wrong guess** was that fewer pages would make a sync faster. With batches of 7 kB, in turn on a quiet machine, a sync took 283, 314 and 287 µs, against 249, 304 and 254 before. On a busy one, the medians of six were 171 and 165. The CPU was the same.

## The verdict

**2 kB is missed, and no byte was removed.** Each row is written three times at each of three copies: to be durable, to be sealed, and to lie beside its account's others. Both built options together would leave 2.6 kB, or 2.9 with padding.
Each way to write less took CPU from a worker, time from a page or reach from the log. Those are scarce, and the disk is not: at 21,000 transfers a second the whole cluster writes about 80 MB/s.

The next saving with no such cost is the wallet's. An outbox row could name its debit and not repeat it, which is about 40 bytes, but a failover would then read those debits.

A second look found nothing safe either. The deletes of outbox rows that were never flushed could go, but a spare cannot tell which those are. Writing the log in sectors of 512 bytes would end most of the padding, but needs direct I/O on every file system.
`TestATransferWritesAtMost2kBOverItsCopies` keeps the miss in view, at 2.8 to 2.9 kB.
