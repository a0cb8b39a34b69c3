# A failover onto a thin link does not end

**Found by** an independent tester of the fixes for three sites. 7952cbfe has it too.

**How it showed.** Site b's links carried 2 Mbit/s, and the cluster was nearly idle. Its store came back as that of site c died. 170 cells then stayed closed for the 60 s that were watched, twice in two runs. The same limit was harmless once they served.

**Cause.** A plan's sender probes every 50 ms however many probes are unanswered, and each carries the whole record. With 170 plans that is more than the link holds. By a reading of the code, the queue then outlasts each plan, so every answer is of an old epoch.

**Options.** The simulator shows it at 1.4 Mbit/s, where 25 of 256 cells take no write for 30 s. At 2 it passes, and at 1.2 the link is too thin for the test's writes with no failover.
With a second between unanswered probes, every cell reopened in time at 1.4 Mbit/s. That was not kept: one lost probe would add that second to any failover. The wait should double from 50 ms, and be timed.

**Fix.** **None yet.**

**Cost.** None.

**Tests.** `TestManyCellsFailOverOntoAThinLink` is expected to fail, and `TestManyCellsServeOverAThinLink` is its control.
