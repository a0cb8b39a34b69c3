# A router that was cut off from one store had no way round

Found by an independent tester of the core.

## How it showed

With one of three sites lost, a router that could not reach one store stayed in use for it, and that store's cells took no write from its site.

## Cause

Every detour led through a third site.

## Fix

When no third site has a way, or each has had a turn, a silent store is also asked through another store at its own site or the caller's.

The simulator then showed that a direct path which flaps was taken back each time that it answered, and lost the attempts under way each time. One that is left twice within 30 s is now shunned, as a thin one is.

## Tests

`TestARouterGoesRoundACutToOneStoreWithoutAThirdSite`.
