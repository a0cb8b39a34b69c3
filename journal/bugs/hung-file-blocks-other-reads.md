# One hung file got other cells' reads refused

**Found by** an independent tester of the core.

**How it showed.** Reads of one cell's segment hung, and one customer retried a page in it. 15 to 55% of the reads of that store's other cells got 429 for the rest of the run, while `status --check` passed.

**Cause.** The hung reads held the readers that queries share. A disk counted as stalled only while no read at all ended.

**Fix.** A stall is the age of the oldest read under way, so the store is failed over like any with a hung disk.

**Cost.** A look at the clock for each read from disk. One read that hangs now moves all of a store's cells.

**Tests.** `TestOneHungReadShowsAsAStallThoughOthersEnd`.
