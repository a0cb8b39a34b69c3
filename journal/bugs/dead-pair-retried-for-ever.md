# A pair that could not work was tried for ever

Found by an independent tester of sites and partitions.

## How it showed

On three sites, the spare's paths had flapped and were sound again. Then the path between the other two stores failed. All cells stayed closed for 92 s, and in another case for good.

## Cause

A failed plan put its link on probation, which costs the same after one failure as after ten. With every choice on probation, the tie always went to the present pair.

## Fix

A closed cell remembers where each of its plans stalled. Every such stall adds more to that choice's cost than any one sign does, so each other choice gets a turn. This replaces the rule that gave only the other log source one. A pair whose stores [have no connection](standbys-tried-one-by-one.md) also comes last. Only the order of safe plans changes.

## Tests

`TestTheSpareGetsATurnWhenEveryPlanLooksUnsound`.
In the tester's script, every cell takes a write within 6 s, and within 4 s in the lasting case.
