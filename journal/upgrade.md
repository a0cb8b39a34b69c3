# Trying the upgrade as the changelog gives it

## The steps

Clusters of all three releases were made with their own `init`, and given writes and a store's crash. They then went through the steps to the letter, `install.sh` included, once each.
Every acknowledged write was then looked up, 100 were repeated under their keys, and `verify` ran. So it did after restores of the archive as the release left it, and as this one continued it. c6eda86 has no backup, so it got one afterwards.

| From | Writes | Lost or changed | Cells away from their stores after the start |
|---|---|---|---|
| 37f6551, stopped site by site | 2,242 | 0 | 219, of which 175 had a standby with no complete copy |
| 37f6551, members first | 2,660 | 0 | 0 |
| ee73f9b, members first | 2,774 | 0 | 0 |
| c6eda86, members first | 1,084 | 0 | 62: its `--safe-to-restart` passes during a failback |

Three steps were at fault, and no code:

- "Stop the members and stores" allows site by site, which is what a tool that goes through machines does. Each store then hands its cells to those still running, and the upgrade begins with new standbys that have no state. At full size that is gigabytes for each store, on disks that step 2 had not sized for it. The members now stop first.
- "Take a backup" cannot be done on c6eda86.
- Nothing said that the steps of skipped releases still apply, such as `init`.

## Again at f459698f

A tester who wrote none of the code took the steps once for each release, with the release archive's `install.sh`, TLS, and routers where the release had them. Several clusters shared the cores.
Deposits, withdrawals, declines and transfers, some to a missing account, ran through a store's crash and on through step 5. After the upgrade came more of them, and another crash.

| From | Answered before, and looked up after | Lost or changed | Step 8 took | Cells away after the start |
|---|---|---|---|---|
| 37f6551 | 7,208 | 0 | 6 s | 0 |
| ee73f9b | 6,818 | 0 | 10 s | 0 |
| c6eda86 | 2,713 | 0 | 33 s, on full cores | 98, probably for the reason above |

| Archive of | Restored as it was left | Continued, and restored with `--at` step 5 | Continued, and restored whole |
|---|---|---|---|
| 37f6551 | 6,611 writes | 6,611 | 8,570 |
| ee73f9b | 6,222 | 6,222 | 8,062 |
| c6eda86, begun after the upgrade | | | 3,838 |

The first two columns are all that were answered up to 5 s before step 5. None was missing or changed. In each cluster 200 repeats got their first answers, each transfer settled once, and `verify` was sound.
The old and the new program exported the same rows from the old archive. The continued archive's export equalled the ledgers, and so did a feed that went on from the old program's cursor.

## To version 2, at 0651988d

A tester who wrote none of the code made a cluster with each release: five sites, TLS, 450 accounts and, but for c6eda86, a backup. It took an import, deposits, withdrawals, declines and transfers, and cancels, holds, fees and references where the release had them. A store crashed, and the last writes ran into the stop.
Each was then upgraded by the changelog, finalized under load, given `history` with a `local` of 1 s, and restored. Up to four clusters shared four cores. **No answered request was lost or changed.**

| From | How | Answered, by the end | Entries | Longest write while nodes restarted | Entries in the old archive's restore |
|---|---|---|---|---|---|
| b12e7723 | `rollout`, a `rollout` back, and forward again: 208, 261 and 213 s | 23,079 | 31,414 | 0.9 s | 5,445 |
| 7952cbfe | Node by node, by hand | 14,545 | 19,971 | 0.7 s | 5,787 |
| 37f6551 | A full stop; step 8 took 19 s | 5,364 | 8,091 | | 5,559 |
| ee73f9b | The same, 10 s | 4,091 | 6,226 | | 4,168 |
| c6eda86 | The same, 19 s | 4,725 | 7,417 | | It has no backup |

Each check compared the ledgers with the pages that the old program had served and with every applied payment's answer, repeated 1,500 requests chosen at random, and ran `verify --all`. It was made:

- after the upgrade, and on b12e7723 after going back, when `finalize` was refused;
- once the history was cold. With both places taken away and the stores restarted, all 450 first entries got `history_unavailable`, so they had left the stores. Events from `start` equalled the ledgers;
- after a restore of the archive as the release left it, and again once that cluster's history was cold. The old and the new program exported the same entries from it;
- after a restore of the archive as version 2 continued it, or for c6eda86 began it.

After `finalize`, no release's store would start. The earlier testers' script, which kills a site halfway through an upgrade from b12e7723, kept 19,600 writes, and the longest took 1.6 s.

### What failed first

The first pass, on 068a7675, repeated every request, and found no loss either.

- **The changelog was wrong for 7952cbfe.** `rollout` restarted the canary and then said "a-controller is down" for 12 minutes, until it was interrupted. That release's status does not say which members take part. No request failed. The changelog now says to restart by hand, since we add no code only for old programs.
- The tester's step 8 counted cells whose `state` is `serving` in `status --json`, which unconfirmed cells keep. So three `verify` runs came too early, and said so. The text that the changelog means counts those cells as taking no writes, and the script now reads that.
- The tester's sum left out a transfer of 235 that a restore had rightly put in doubt, as its payee did not exist.

Not tried this time: `install.sh` and the units, routers, feeds that cross the upgrade, archives in S3, and data of any size.

## The migration at full size

A store of [the lean cluster](lean-cluster.md) has about 51 copies, each of 156,000 accounts and 1.56 million entries. 37f6551 seeded 11 such copies: 37.9 million rows in 1.6 GB, which grew to 2.0.
Each run began on a fresh copy of that folder, out of the page cache, on a busy machine. **The last column is scaled by copies,** which are migrated independently.

| Cores | Three runs | CPU | Peak memory | For 51 copies |
|---|---|---|---|---|
| 2 | 14.9, 16.5, 18.6 s | 24 to 28 s | 700 MB | 69 to 86 s |
| 1 | 30.4, 31.6, 33.1 s | 20 to 21 s | 470 MB | 141 to 154 s |

The demand is five minutes, so nothing was tuned. A store reads 7.4 GB and writes 9.3, so a disk that moves less than about 60 MB/s would miss it.

## What stays for earlier releases

`AccessHints.Sparse` had no effect, and has gone. Whatever else names a release reads its data, but for two guards: a migration first marks the log, and the hot part of a snapshot with segments has another name.
Without those, an old program would set migrated states aside, or restore a cell without its history.
