# A refill under load

## The problem

An emptied store [refilled at 40 to 90 MB/s](ageing.md#a-refill-at-60-load). The aim is 200 at 60% load, with callers' p99 under 300 ms for reads and 500 for writes.
[Cold rows no longer travel](cold-copies.md), but a full store still has about 400 GB in its fifth year. **The aim for speed is missed.**

## The roofline

| | Allows, MB/s |
|---|---|
| The disk, written and synced | 1,200 |
| Four sources, each with a window of 8 MiB over 30 to 90 ms | 370 to 1,100 |
| The target's CPU, at 5 ns a byte: 2.4 to audit segments, 1.3 for the socket, 1.0 for the file | 200 for each core |
| The same for a cold index, whose audit takes 5 | 140 for each core |
| A source's CPU, at about 4 ns a byte | 250 for each core |

So CPU is the limit. A target with two cores could take 400 MB/s, and about 160 once it is 60% busy with callers again. The earlier labs shared their cores among all sites, and so measured those.
Each store now has two of its own, on 32 EPYC vCPUs with under 0.3% of steal:

```sh
scripts/ageing refill --dir run --http2 --users 200000 --entries 400000 --aged-cells 50 --aged-entries 1500 --store-cores 2 --senders 4 --rate 230000 --seconds 32
```

## Where the time went

- **The pace halved at any wait over 20 ms,** and took 0.6 s to recover. A trace showed sources with such waits several times a second, mostly of 20 to 30 ms, and as often at 1 MiB/s as at 50. It now falls in proportion to the wait, and by half only from 100 ms or while the store sheds. Its ceiling is doubled.
- **Audits then fell behind.** They took one turn between them, and each step lets other work go first, so they made about 210 MB/s. The last byte was on the disk up to 7 s before the last copy was whole. Up to four now run at once.
- The first 4 s move next to nothing: the store starts, takes the small cells, and the pace climbs from its floor. The figures include that.

## Measured

Old and new ran in turn. Every check passed, and no attempt failed at a surviving site.

| MB/s from the store's start | Stores busy before | 51de8791 | The new pace | And more audits |
|---|---|---|---|---|
| 165,000 requests/s; 4.2 and 5.0 GB | 39 to 53% | 146, 163, 155 | 146, 169, 173 | |
| The same, from the 5th second to the 17th | | 204, 241, 222 | 271, 318, 297 | |
| 230,000 requests/s; 32 s at most | 52 to 63% | 61, 110, 92 | | **109, 163, 116** |
| There, the worst second's p99 of reads and writes, ms | | 189, 362 | | 189, 312 |

The gain from the audits alone was not measured. The newer build also copies the index of events, and has it to write.

## What stands in the way

The sources. They take over the emptied store's callers, and with the copying were 78% busy. The target was at 66 to 71%, and in the run that ended no audits were left over. So the sources' waits still hold the pace down.
Callers have over 100 ms to spare, so a pace that lets waits of up to 40 ms pass is the next thing to try. It must be [tried on starved stores](copying.md#what-counts-as-busy) too.

Taking more from the backup would spare the sources, but its files are volumes, which a store would have to turn back into segments.
The 13 to 47 s that three copies took after a site's return at full size were not reproduced. That log goes under the same pace.
