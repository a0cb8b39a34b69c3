# Callers who kept a cell full starved the transfers to it

**Found** while asking why the variant `small-limits` ran out of time on market seed 41000000000061. It lets a home hold 12 answers, where the product holds 65,536 or 8 MiB.

**The time-out was no bug.** The inspection sent thousands of look-ups of absent keys to one cell at once. Each takes an entry, and the cell committed a steady 60 a second. Given longer, it ended after 96 s.

**But that run then failed.** Two transfers to the cell had not arrived in 100 s. A batch needed the same room as a caller's request. Refused callers came back every 100 ms and took each place as it came free, while a batch is sent again only every 2.5 s.
The product would do the same for as long as callers kept one cell at its limit. No money was lost.

**Fix.** A batch gets in until the home holds a quarter more, as acknowledgements already did. Queueing refused batches would need a bound of its own, and sending them more often would only improve their odds.

**Tests.** `TestACellThatCallersKeepFullStillTakesTransfers`. The inspection was first cut into lots of 512 reads, with 30 s for each. A second reader found that weaker on every seed, and without the burst that had shown this bug.
It again sends all its reads at once, and has 30 s. Only `small-limits`, which causes the slowness, gives it ten times that.
