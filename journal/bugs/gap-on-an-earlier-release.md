# A cell that needed an upgrade was advised a force

**Found by** an independent tester who read [the fix for three sites](second-standby-on-three-sites.md).

**How it showed.** A holder skips log, and goes back to 7952cbfe. The home's disk is then lost. That release fills no gap, so the cell is stuck. `status` asked for the lost home, or else a force.
The simulator shows it, with log sources that leave out the field which 7952cbfe lacks. It was not run on that program.

**Guessed wrong:** that the force would lose writes. In that run it lost none: the tail had been relayed, and the force took it back above the holder's state.

**Cause.** The remedy did not know of gaps. Beats carry no release, so it cannot tell which store is the earlier one.

**Fix.** If one store's log would fill another's gap, the remedy first names the two, to be upgraded and given room. The cell then reopens by itself.

**Cost.** None.

**Test.** `TestACellWhoseGapAnEarlierReleaseCannotFillAsksForAnUpgrade`.
