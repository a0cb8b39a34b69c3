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

**Fix.** `Round.holdsTurn`.

**Cost.** Moves still stop once they have themselves closed four such cells, on purpose. Only the leader knows which those are, so each new one may close four more.

**Tests.** `TestCellsThatNoStoreCanOpenHoldUpNoOthersFailback` and `TestCellsWhosePlansAllFailHoldUpNoOthersMove` fail without the fix, and `TestMovesStopOnceTheyHaveClosedAFewCellsThatNoStoreCanOpen` with the second option.
