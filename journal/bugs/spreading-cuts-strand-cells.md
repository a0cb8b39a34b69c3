# A fault that spreads to two sites strands cells that had two standbys

**Found by** an independent tester, a model.

**How it showed.** On five sites, nine links failed one way, 0.35 s apart, until two sites were cut off. Four cells stayed `pair_down` on those two, though their third member's site was sound. When both sites were cut off at once, no cell was stranded.

**Cause.** As far as the cells' records show, the first cut made them drop the sound member and go on as a pair. The later cuts took that pair.

## Still open

Where a path fails and all three members live, the controller should move the home to one that reaches both others, or replace a member before it goes on with two.

`TestAFaultThatSpreadsToTwoSitesStrandsNoCellWithTwoStandbys` is expected to fail.
