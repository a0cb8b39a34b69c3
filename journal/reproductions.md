# The testers' reproductions, run again

A tester who wrote none of the code ran 95 of the scripts that first showed earlier releases' bugs, at f459698f. **None lost a write or got a wrong answer.** 88 passed as written, at their first run.
Most ran five or six at a time on seven cores, which were 70 to 98% busy. Left out are the [storm's script](surges.md), the rig for recorded histories, and the patches for c6eda86. The upgrade's script ran only with a full stop, since the wire has changed.

The README's `demo` and its `curl` example also passed from a fresh clone. So did the [upgrades](upgrade.md#again-at-f459698f), and the release archive, installed under private mounts. There was no systemd, so each unit's own commands were run as its user.

## Missed

`known-20` fails as expected: an [early SIGHUP](bugs/early-hangup.md) ended 4 of 21 nodes.

### k15

Five stores share a core with nine busy loops, behind routers. Callers offer 55% of each run's own capacity, hang up after 0.5 s, and retry at once. A fourfold surge lasts 8 s. The programs alternated on six quiet cores.

| | f459698f | 37f6551 | Aim |
|---|---|---|---|
| Capacity, thousands a second | 16.0, 17.9, 16.0 | 13.8, 11.8, 11.4 | |
| What callers got in the storm | 8.9, 10.0, 11.2 | 7.7, 6.7, 6.6 | |
| As a share of what the stores served | **56, 61, 67%** | 74, 76, 74% | 75% |
| Thousands of failures, from 3 to 15 s after the surge | **273, 302, 223** | 330, 208, 32 | 2 s of the load: 13 to 20 |

**In all three runs the storm lasted to the end,** 15 s after the surge. That is the [known issue](slow-recovery.md). A first run, on cores shared with other work, missed narrowly, with 74.7% and 23,000.

We had guessed that the generator was starved. That was wrong: in the two runs that were watched, its cores were at most 62% busy. The gateways believed that they had a caller for 95 to 100% of the answers, so probably those come just after the hang-up.

### A failed write-back

`failed-write-back` has no verdict of its own. Its store should restart once the disk works again. **In 4 of 9 runs it could not read its log,** said so, and waited while the others served its cells. After a remount it started, and found no damage. 37f6551 did that in none of 7.

The error is ext4's. With no store at all, a failed write of 8 kB within a file left it readable. One of 240 kB that lengthened it gave EIO once its pages were dropped, which both programs [do at a start](storage-faults.md#the-page-cache).
Where we looked, a waiting store's log had grown from about 139 kB to 295 or more, and 37f6551's never had. So the first write to fail is now often a larger one. Why was not traced.
Nothing was changed but the runbook, which now says to remount.

## Outdated, and shown another way

| Script | As written | Changed to | Result |
|---|---|---|---|
| `standstill-cut-misdated` | Cannot tell: it takes a cut that vouches for a time within 0.5 s of the deposit for one from before the pause | Tell that by the cut's other time | Right in three runs: the deposit is dated 0.3 to 1.0 s after what the cut vouches for |
| `stops-compacting` | Fails: it counts segments as tables, and expects a compaction at five | Count hot tables, and flush twice as many times | No copy ends with over 8 |
| `short-table` | Cannot tell: the table is compacted away with no error, probably from the cache | 30 times the accounts, which alone did not suffice, and `--memory-mib 8` | The copy is set aside and refilled, the store runs on, and `verify --all` is sound |
| `restarts` | Cannot tell: it looks for history among the snapshots | Look among the segments, for one that is begun twice | The refill kept all that it had in three runs. **The backup failed in the first,** and passed in two |

In that run of `restarts`, on full cores, two of five segments were begun again after the move, so 518 MiB went up for 363. Only whole segments are reused, and a store works on for 3 s after its last order. So our guess is that both homes uploaded those two. The other runs had cores to spare.

## A narrow pass

With fifty times the history, `aged` took 1.00 times as long for `local_again` and `first_backup`, given its floors, and 1.26 for `three_copies`, against 1.3. On two cores, earlier commits took from 0.98 to 1.92 for the last.
An empty disk must receive every byte, and copying starts at 1 MiB/s, so that ratio measures the machine's rate against the script's floor of 10 s.

## Version 2, at 0651988d

A tester who wrote none of the code ran the scripts that showed b12e7723's gaps, once each. None lost a write or got a wrong answer. An earlier pass, on 068a7675 and cb319492, gave the same verdicts. The [upgrades](upgrade.md#to-version-2-at-0651988d) have their own page.

### Faults

Seven of the eight passed as written, on four cores that other clusters shared. `slowdown-fails-backup-start` predates `import`'s `--expect-count` and `--expect-total`, and passed once it gave them: with a fifth of the calls throttled, the first cut took 83 s, and 53 s in the earlier pass.

The cards example was built with the operator's three bugs: a loop, a recursion, and a recursion in a receiver. Each was sent three times under one key, beside writes to 500 other cards. Each was quarantined, and no cell was left closed. None of the other 11,102 writes failed an attempt, and the longest took 2.4 s.

### Stress

Each had four cores to itself. The first four scripts also needed `import`'s new flags.

| Script | b12e7723, as first reported | Now |
|---|---|---|
| `slow-site-gets-cells-back`: p99 of writes at sound sites | 1,130 ms | 198 ms |
| `merchant-backlog-delays-mates`: a cell-mate's credit waits | 7 to 12 s | 0.6 s |
| `payroll-shuts-out-cell`: cell-mates' transfers refused | 36 to 79%, on eight cores | None, while the payroll got 32,000 a second |
| `two-sites-close-cells`: cells that take no write | 25 or 26 | **25, so it fails.** That is the documented limit of one standby. With `--standbys 2`, none |
| `cold-accounts-collapse`: transfers that fail a minute after the surge | 72 to 90% | None, **at 40% of the size** |

The last had 8 million accounts and `--memory-mib 102`, since the disk had no room for 20 million. b12e7723 was not run at that size, so this pass is weaker evidence than the others.

### The README and the release

From a fresh clone, `go run ./cmd/cellgate demo` passed in 66 s with a warm build cache, and so did the `curl` block. The demo also passed from the archive that `scripts/release` builds. No request failed at a surviving site, and the outages were 1.19 and 1.25 s, probed each second.
On 068a7675, with three other clusters on the same cores, the demo's median latency was 6 s and 303 requests failed. Its check passed all the same.

### Files as people save them

On cb319492, 14 kinds of file were rewritten in 368 ways, such as other line ends, separators, title rows and spellings of numbers. They were the file of sites, `cluster.yaml`, two token files, `ca.crt`, a CA of one's own, an archive key, S3 credentials, a relay's secret and cursor, the files of `import` and `resend`, a plan and a list of hosts.
230 gave the clean file's result, but for a line number or a step's name. 138 were refused, and none was misread. Nothing was changed.

- 137 refusals name the line, the value or the cause. The other wrote a payee's id in another Unicode form, which is another account, and `resend` stopped as unfinished.
- With carriage returns alone between its lines, `resend` reads the file rightly but calls every line the first.
- A token file with a byte order mark is refused, and the message says so. The file of sites and `resend`'s are read with one, also in UTF-16.

`rollout` reads no file that people write, other than `cluster.yaml` and the admin token.
