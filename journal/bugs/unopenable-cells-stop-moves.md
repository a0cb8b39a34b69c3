# Four cells that could not be opened stopped every planned move

**Found by** an independent tester, on real processes.

**How it showed.** An application's `Open` failed on four cells, and their home restarted. They stayed closed, as they must. But no other cell failed back or could be moved, and 90 s after `site evacuate` all 167 were still at the site.

**Cause.** A planned move waits while four cells are between pairs. Such a cell always has a next plan, so it is never stuck, and counted for ever.

| Option | Outcome |
|---|---|
| Count no cell that has been closed for long, whatever closed it | Rejected by argument: slow moves would then start more moves |
| Count no cell whose homes keep standing down | Rejected. If `Open` fails everywhere, a drain closed 103 cells in 15 s, where it had closed 4 |
| **That, unless a paced move closed it** | Built. The restarted store was back in 4 pairs after 15 s before, and is in over 30 now |

**Guessed wrong:** that only `Open` could do this. The tester then confined a region to three sites, killed one and cut the other two apart. Its 32 cells kept switching, and a cell of another region had not moved after 60 s. So a cell that no paced move closed also stops counting after 30 s. That move now ends 36 s after the cut.

**Guessed wrong again:** that the leader could remember which cells its moves had closed. A second tester showed that each restart of any member costs an election, which cleared that. Eight restarts of a follower closed 36 cells, and a rolling restart 24, where the release closed 4.
The events in the agreed state say why a cell closed, and outlast terms and restarts. The same rolling restart now closes 4.

**Fix.** `Round.holdsTurn`, and `State.MayHaveBeenMoved`.

**Cost.** Moves still stop once they have themselves closed four such cells, on purpose.

**Tests.** `TestCellsThatNoStoreCanOpenHoldUpNoOthersFailback` and `TestCellsWhosePlansAllFailHoldUpNoOthersMove` fail without the fix, and `TestMovesStopOnceTheyHaveClosedAFewCellsThatNoStoreCanOpen` with the second option, and with the leader's own memory.

## The events did not last

The same tester showed that such cells' retries push their closing out of the last 8,192 events within two minutes. One election after that stopped all planned moves again.

**Fix.** The agreed state keeps the answer for each cell, and updates it as it logs each event. The search of the events and the leader's cache are deleted. No command and no record has changed, and only the pace of moves rests on it.

**Cost.** A snapshot gains a list of 256 flags, from version 2 on. A member that starts from an earlier one works them out from its events, and takes a cell that those do not explain as moved, which is the safe side.
All members do so at `upgrade finalize`, so that they agree from then on. Cells that have long been closed by then so hold their turns until they are mended, as they do in b12e7723.

**Tests.** `TestCellsThatHaveLongBeenUnopenableHoldUpNoFailbackAfterAnElection`, `TestWhatClosedACellOutlastsItsEventsAndASnapshot` and `TestMembersAgreeOnWhatClosedACellOnceTheyAreUpgraded`.
