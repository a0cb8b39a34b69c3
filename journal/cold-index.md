# Ruling out a key among five years of them

This is package `store/storage/cold/index`, measured by itself. [Cold history](cold-history.md) has its use in a store.

## The problem

Idempotency keys last for ever, and no new write may wait for a bucket. So each copy must know every cold key: 713 million in a cell after five years at 100 million payments a day.
With the ledger's [groups](cold-pages.md) that is 790 million entries. A store has 51 copies, so one bit of memory for each entry is 5 GB. A wrong "absent" pays twice.

## The roofline

| | Least | Reached |
|---|---|---|
| An entry: 64 bits less log2(790 million), plus 1.44 for a set, plus 5.9 for one of 60 volumes | 5.2 B | 5.58 B |
| Reads for a new key, with under a bit of memory for each | 1 | 1.000; 1.012 at most with filters |

A new key matches by chance once in 2^64 / 790 million times, which is every 236 days in the cluster. It then costs one read of a place. 48 bits would save 2 bytes, and refuse 280 new payments a day while the places were down.

One read and few writes pull against each other. A month's 14 million entries fall on nearly all of two million pages. So whatever is not kept in memory must be merged with the whole, or cost a second read.

## The design

Entries are sorted and packed in the Elias-Fano code. A fingerprint's share of 2^64 gives its page, so no list of pages is needed. A full page spills into the next, and a lookup reads both.
Each volume comes as a run of its own, with a filter in memory. Runs are merged with the oldest when they reach a sixteenth of it, or when their filters outgrow their room.

| Against a silent "absent" | |
|---|---|
| A wrong builder | Each copy adds up the fingerprints of its own rows, and compares with the log, before it drops them |
| A wrong merge | A run's name has the sum of its entries. It is read back against that, and each entry must lie where a lookup would look |
| A bad disk | A page's checksum covers the run's name, its shape and the page's number |
| Bad memory | Filters, a run's shape, the secret and the list of tables are checked at each use. The standby repeats the lookup |
| Another secret | Each volume has a check of it, so a start fails |

## Measured

`BenchmarkDepth`, with 60 volumes, on a busy machine. One entry in 4,096 was looked up and checked. The largest is a cell's true depth, in a file of 4.5 GB.

| Entries | 8 million | 80 million | 800 million |
|---|---|---|---|
| Bytes for each | 6.44 | 6.01 | 5.58 |
| Reads for a new key | 1.000 | 1.000 | 1.000 |
| Its time, from the kernel's cache and from the disk, µs | 2.0, 100 | 2.7, 103 | 2.8, 74 |

The oldest run needs one open file and no memory at any size. Hashing the key takes 0.2 µs more.

`BenchmarkGrowth` adds 12 million entries in equal volumes. The memory in brackets is what the same share would be in a full cell.

| Volumes; bits of filter for each entry of the whole | 60; none | 60; 0.33 (32 MB) | 60; 1 (100 MB) | 600; 1 |
|---|---|---|---|---|
| Times that an entry is written | 31.8 | 17.8 | 13.2 | 18.5 |
| So bytes written for a payment, in one copy | 197 | 110 | 82 | 115 |
| Most reads for a new key | 1.000 | 1.005 | 1.005 | 1.012 |

**The writes are bounded only if memory grows with the history.** With none, they are one rewrite of the index for each volume: 4.4 GB a month for a copy in its fifth year, or 0.09 MB/s for a store. That is the setting to begin with.
A merge takes 180 ns an entry, so 140 s of a core each month, and room for a second file. Adding a volume takes 620 ns an entry, half of it sorting. Neither is on a request's path, so neither was tuned.
But a restore must not make the index from the volumes: that would take each store seven hours of a core.

## Options

At 80 million entries, with 200,000 new keys each:

| Page, and how full | Bytes an entry | Second reads | µs |
|---|---|---|---|
| 512 B, 98% | 6.17 | 4,174 | 2.0 |
| 1 KiB, 98% | 6.06 | 32 | 2.2 |
| **2 KiB, 98%** | 6.01 | 0 | 2.4 |
| 4 KiB, 98% | 5.98 | 0 | 3.1 |
| 2 KiB, 90% | 6.54 | 0 | 2.3 |
| 2 KiB, 99.5% | 5.92 | 3,121 | 2.7 |

| A keyed hash of a 52-byte key | ns | |
|---|---|---|
| **SHA-256 of the secret and the key** | 205 | The standard library's, and cut to 8 bytes, so it cannot be extended |
| HMAC-SHA-256 | 245 | Needs state for each goroutine |
| GMAC and one block of AES | 91 | A construction of our own, to be kept for ever, for 0.1 µs |
| XXH64 | 27 | No defence against chosen keys, each of which would cost a call to the bucket |

These were weighed by arithmetic only, at 790 million entries:

| Option | Why not |
|---|---|
| Whole fingerprints and a byte for the volume; or less the bytes that the page implies | 9.2 B; 7.1 B |
| Full pages, and the first fingerprint of each in memory | Saves 2% of the disk, for 17 MB a copy |
| The segments' own index | Its tags have 48 bits and no secret, and take 8 bytes |
| A filter for each volume | Sixty lookups, and 1.6 GB a copy to wrongly pass one key in eight |
| A second run with no filter | About 8 writes an entry with no memory, but two reads for every payment |
| Pages with room, changed in place | A month touches nearly every page anyway, and a torn write would hide keys |
| The object's number in place of the volume's | 0.9 B more. A volume's objects are in order of key, so its manifest tells |

## What went wrong

- In the first sketch a volume that carried a group only added an entry for it. Daily volumes would then leave about 7 bytes of dead entries for each payment. Letting the newest entry win is not safe, since two groups may share a fingerprint.
  So a volume removes exactly the entries whose rows it has copied. An entry and its removal add nothing to the digest, so any merge may drop both.
- The secret was checked only at a start. A flipped bit in it would have made every key absent, with no error.
