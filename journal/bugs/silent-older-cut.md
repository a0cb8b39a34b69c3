# A restore or export could take an older cut in silence

**Found by** a reviewer, who was a model, among the losses that the journal admitted. There were three ways.

| Way | Cause | Fix |
|---|---|---|
| A cut's link could not be written, and a short listing ends at that cut | The keeper went on from the cut before, so no link leads on from it | A reader whose links end at once also asks for the link of the cut before. A new keeper first writes the links that the last one left out |
| Both pointers are lost with the newest cuts | It looked like an archive of a release that wrote no pointer | A manifest's first line tells them apart from the cluster's version 2 on. With no pointer, such an archive needs `--at` |
| Wrong clocks have dated cuts too late | `--at` took the last cut before those | A time that is over 30 s into a gap between cuts is refused. So it is where the backup was off or stalled |

Each refusal prints the `--at` that takes the older cut.

**Options.** Following the links from the pointer would need no listing at all, but takes up to 1,024 reads in a row. Having the keeper repeat a link until it is written does not outlast that keeper, and an outage of the archive tends to replace it.

**Cost.** Up to two more reads for a restore or export, and three for a new keeper.

**What is left.** Cuts that slow clocks dated too early are found under that date, as their entries are. An archive from before version 2 that has lost both pointers still looks like one that had none.

**Tests:** `TestALinkThatFailedHidesNoLaterCut`, `TestAnArchiveThatHasLostItsPointersAndItsEndNeedsATime`, `TestATimeInAGapBetweenCutsTakesNoneSilently`.
