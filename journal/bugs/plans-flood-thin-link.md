# A failover onto a thin link did not end

**Found by** an independent tester of the fixes for three sites. 7952cbfe has it too.

**How it showed.** Site b's links carried 2 Mbit/s, and the cluster was nearly idle. Its store came back as that of site c died. 170 cells then stayed closed for the 60 s that were watched, twice in two runs. The same limit was harmless once they served.

**Cause.** A plan's sender probes every 50 ms however many probes are unanswered, and each carries the whole record. With 170 plans that is more than the link holds. By a reading of the code, the queue then outlasts each plan, so every answer is of an old epoch.

**Options.** These are the times until all 256 cells took a write, in three seeds of the simulator. A dash is over 30 s.

| Probes back off | 0.8 Mbit/s | 1.1 | 1.4 | 1.8 |
|---|---|---|---|---|
| Never | - | - | - | 3 s, and one - |
| Until the first answer, doubling to 0.5 s | - | - | - | 2.7 s |
| The same, to 1 s | - | - | 3 s, and one - | 2.6 s |
| Only after 1.2 s with no answer | - | 14 to 24 s | 13 s | 2.8 s |
| Until the first answer, and after 1.2 s with none | 15 to 26 s | 13 s | 9 s | 2.7 s |
| **Until the first answer, and while round trips take over 1.2 s** | 15 to 26 s | 12 s | 9 s | 2.7 s |
| The same, to 1 s | 13 s | 11 to 13 s | 3 to 9 s | 2.6 s |

**Guessed wrong:** that a plan's first probes were the whole cause. Cells that have opened keep the queue full for the rest.

**Fix.** The row in bold, with waits of up to 0.5 s. No lease covers a round trip of 1.2 s, so those probes bought nothing. Silence alone slows no sender that has had an answer, so that notices a healed link as soon as before.
Nor does it slow a spare's. That was tried, and made a site's loss just after another's return cost 606 ms, against 493 on calm sites.

**On real processes,** at 2 Mbit/s and once each: no cell was serving after 28 s without it, and all were after 4 s with it.

**Cost.** A standby that was out of reach as an epoch began is found up to 0.5 s later, and never more than twice as late.

**Tests.** `TestManyCellsFailOverOntoAThinLink` and `TestProbesBackOffOnlyWhereTheyMayBeQueueing`.
