# Cells with two standbys never leave two slow sites

**Found by** an independent tester, a model.

**How it showed.** Two of five sites were limited to 310 kbit/s. A minute later no cell had moved, and the median write took 2.0 s in place of 0.12. In one of two runs 11% got 429. `status` named no site. One such site alone was left within 15 s.

**Cause.** `Judge.norm` takes the lower quartile of the cells' delays as the usual one. Three sound sites hold 30% of the pairs, but only 10% of the sets of three. So the quartile is itself slow, and no path stands out.

## Still open

The likely fix is to take the norm over paths, or a lower quantile where cells have two standbys.

`TestCellsWithTwoStandbysLeaveTwoSlowSites` is expected to fail. Its sites have long round trips, which are judged by the same norm.
