# Members that reached no store closed every cell

Found by an independent tester of the recorded bugs.

## How it showed

A firewall dropped the members' packets at every store. Gateways were told of failovers that no store had heard of, and refused all requests.

## Cause

A new route was kept from gateways until a store had reported its epoch, but not if one of the pair was taken for dead. That verdict rests on the members' own links alone.

## Fix

The route is now sent early only on a second sign: a member has fallen silent together with the store's site, or another store says that it has lost its connection to it. A site's loss is as quick as before. When a single store freezes, gateways hear of the plan one trip later.

A verdict on the first of many stores that fall silent cannot be told from a real death, so no attempt was made to avoid it. Two cases are left. A spare that hears the members passes the record on to a pair that does not. And a member that restarts during the fault has no earlier route to keep.

## Tests

`TestCellsServeWhileNoStoreHearsTheMembers`.
In the tester's script, no request fails, whether the members stay or are killed.
