# A page of an old ledger in two reads

This is package `store/storage/cold`, measured by itself. [Cold history](cold-history.md) has its use in a store.

## The problem

History goes cold by time, and is read by account. The median account has an entry every five days, so its page of 20 spans three months. The aim is one or two ranged reads, and a p99 of 300 ms at 30 ms a call.

If any page must take two reads at all times, then an account's newest cold entries must lie together. So each step that adds to an account must write about ten of its older entries again.
That is the roofline: with r new entries for an account in a step, the ledger is stored 1 + 10/r times. No layout avoids it, and only longer steps make it cheaper.

## The design

Keys of a numbered table that differ only in their last byte are split into 13 **groups** of 19 or 20. A group has one fingerprint in the [index](cold-index.md), as if it were a key, and lies in one block.
A volume that adds to a group **carries** the group's older rows, and takes over its fingerprint. Twenty entries in a row meet at most two groups.

So the engine still has no notion of an account, and pages need no index of their own. A carried row names its source, and scans pass over it, so each row is counted once.
If an old volume is lost, or a table's keys run into each other's groups, nothing is carried. A read then asks every volume that has a piece, all at once.

## Measured

`BenchmarkWallet` has the real wallet make transfers with UUIDs for keys, at one payment in four days for each account. A fifth go to busy accounts by Zipf's law, and the rest have log-normal rates.
All of it goes cold, encrypted. The wallet then answers 500 queries of each kind, and each answer is compared with the one from rows in memory. The place is in memory too, and waits 30 ms. No block is cached beforehand. One run each, on a busy machine.

| Five years in steps of 30 days: accounts, payments | 1,000; 0.45 million | 4,000; 1.8 million | 16,000; 7.2 million |
|---|---|---|---|
| **Local bytes for a payment;** of them the index | 8.05; 7.76 | 7.72; 7.48 | 7.38; 7.15 |
| Bytes in a place | 190 | 193 | 192 |
| Any page: mean reads, most reads, p99 in ms | 1.8, 2, 62 | 1.8, 2, 62 | 1.8, 2, 63 |
| The busiest account's | 1.0, 2, 34 | 1.0, 2, 44 | 1.0, 2, 58 |
| A replay, which is a key and then its entry | 2, 2, 69 | 2, 2, 64 | 2, 2, 69 |
| A statement's two searches | 4.7, 11, 284 | 4.7, 10, 286 | 4.4, 11, **311** |
| The busiest account's | 9, 14, **406** | 13, 18, **536** | 16, 21, **686** |

After 180 and 600 days, 4,000 accounts had 7.75 and 7.72 local bytes a payment, and a page took two reads at most. One entry, as a refund needs, is one read. A page takes about 0.5 ms of CPU.
A full cell has 100 times the largest of these. From the index measured at that size, it comes to **6.4 bytes a payment.**

### Pointers or carrying, and how often

With 4,000 accounts and five years. "Pointers" is the same code with nothing carried. It reads both groups whole, so a pointer for each range of versions would take fewer: see the next table.

| Step, in days | Local B | In a place, B | Fetched to build, B | Any page: mean reads, most, p99 in ms |
|---|---|---|---|---|
| Carrying, 90 | 7.4 | 152 | 274 | 1.6, 2, 62 |
| **Carrying, 30** | 7.7 | 193 | 476 | 1.8, 2, 62 |
| Carrying, 7 | 8.2 | 333 | 1,598 | 1.9, 2, 62 |
| Carrying, 1 | 9.3 | 678 | 7,601 | 1.9, 2, 62 |
| Pointers, 30 | 8.4 | 135 | 146 | 7.7, 31, 212 |
| Pointers, 1 | **16.1** | 158 | 178 | 30, 40, 221 |

Pointers meet the aim for time, since their reads go side by side, but not that for reads, nor with short steps that for bytes. Carrying costs 43% more in the bucket at 30 days, which is still less than one copy's segments.

### Merging by account

A simulation of the same accounts counted the objects that hold a page, in the fifth year. Nothing that was merged can be deleted, since a cut or an old disk may name it.

| Objects, in days | Times that the ledger is stored | Any page: mean, p99 | The newest cold page |
|---|---|---|---|
| 1, with exact pointers | 1 | 16, 20 | 17, 20 |
| 30, with exact pointers | 1 | 4.9, 15 | 5.5, 17 |
| 30 and 360 | 2 | 1.6, 6 | 3.8, 10 |
| 1, 16 and 256 | 3 | 1.8, 8 | 6.5, 13 |
| 30, doubling to 960 | 5.3 | 1.2, 3 | 2.5, 5 |
| **30, carrying** (reads as measured above) | 1.7 | 1.8, 2 | 1.5, 2 |

Merging is worst at the newest page, which is the one that is read. Groups of 16 would store the ledger 1.56 times, and let a page meet three. Groups of 32 would store it 2.15 times.

Keeping each account's open group on the stores would need no carrying at all. But that is ten rows of every account for ever, and a quiet account would never go cold.

## Left

- These statements searched by halves, one entry after another. They [now take about a third as many waits](cold-history.md#statements). In a simulation of an account with 80 million entries, whose traffic grows and swings by the hour, halving read 18 blocks for each end.
  Interpolating by time, with the Illinois rule, read 9.3, and 12 at the 99th percentile. Halving at every third step as well, to bound the worst case, read 13.5.
- **Each further keyed row of a payment costs 5.6 local bytes,** so the 12 have room for one. A scan of a table that is not numbered takes a read for each volume. An index by reference should be a numbered table.
- At this rate 30 days hold six entries of the median account, so **most first pages need a place.** They fail while every place is down, and cost 1.5 calls each unless the block is cached.
