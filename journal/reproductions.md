# The testers' reproductions, run again

The scripts that first showed the bugs of lost writes, wrong answers and storage were run at f66ff009 and 9d543324. Each ran once, on two cores, unless it says otherwise.

**Passed as written:** `old-disk-from-before-restore`, `unsorted-listing-restores-oldest`, `failed-start-shortens-retention`, `feed-folder-rotated`, `standstill-cut-misdated`, `balance-cached-at-edge` behind nginx, `import-formatted-ids`,
`proxy-404-is-damage`, `kept-state-unchecked` ([after a fix](bugs/kept-state-unchecked.md)), `force-tail`, `standby-fault-at-failover`, `unreadable-spare`, `verify-hangs-on-stall`, `verify-skips-spare`, and `k14`, whose longest wait was 15 s against 30.

**Outdated by segments,** and so shown another way:

| Script | As written | Changed to | Result |
|---|---|---|---|
| `stops-compacting` | Fails: it counts segments as tables, and expects a compaction at five | Count hot tables, and flush twice as many times | No copy ends with over 8 |
| `short-table` | Cannot tell: the hot table is now tiny, and is compacted away with no error, probably from the cache | 30 times the accounts | The copy is set aside and refilled, the store runs on, and `verify --all` is sound |
| `restarts` | Not run: it looks for history among the snapshots | Look among the segments, for one that is begun twice | The refill kept its 268 MiB, and the backup began no segment again |

**Missed:**

- **`aged`.** With fifty times the history, `local_again` and `first_backup` take 1.00 times as long, given the script's floors. `three_copies` took 0.98 and 1.92 times, and at 49890310 1.67 and 1.88, against 1.3.
  The fetch begins after 4 to 7 s at either size. The large cell's 360 MiB or more then took 10 to 13 s in the three slow runs, with both ends and the whole lab on two cores.
  An empty disk must receive every byte, and copying starts at 1 MiB/s, so the ratio measures the machine's rate against the script's floor of 10 s.
- **`k15`.** Callers got 70% of what the stores served, against 75%, and 57,826 attempts failed over 3 s after the surge. The waste that it first showed is gone: the gateways still had a caller for 99.7%.
  Four of its six cores, the generator's among them, were shared with other work, so a starved generator is our guess. It needs a run on quiet cores.
