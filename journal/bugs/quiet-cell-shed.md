# A starved store in a storm left its quiet cells without writes

**Found by** a test written for the gap of 34 s at [an overtaxed store](../overtaxed-stores.md#what-is-left). That gap was never traced, so it may have had another cause.

**How it showed.** In the model, one store runs at a twentieth of its speed. Half of its cells have a storm, and each of the others one caller who repeats a write each second. Some of those had no write in all 40 s.

**Cause.** The band sheds the same part of every cell's writes, and at this load lets a key in for under a second in 26. The store's queue then refuses its surplus without regard to cells.

**Fix.** Gateways exempt one write for each cell in a period that grows with their number, which makes about one a second in all. A store takes first the write of a cell that has had none for 5 s.

Over three layouts and three seeds, the longest gaps were 9 to 29 s with the first rule, and 8 to 25 s with both. Eight of those nine were under 15 s.

On processes, with a site cut off and one store beside 20 busy loops, the longest gap was 18 s before [the fixes for storms](storm-sustains-itself.md) and this one, and 4 s after. With 50 loops it was 17 s after. Each is one run. In a second run of the old program the gap was 10 s, but one site could not write to a cell for 48 s. Both old runs failed the check, and both new ones passed.

**Cost.** A store that sheds is sent up to one more write a second for each cell.

**What is left.** This is a likelihood, and no bound. Gateways give all their turns only once they have run for a second for each of them, and a cell's lone caller who keeps to one of many gateways gets few.
A store could name its neglected cells in each reply, but that would change the wire. One key can still be refused for long in a cell that takes other writes.

**Test.** `TestNoCellGoes30sWithoutAWriteBesideAStarvedStore`.
