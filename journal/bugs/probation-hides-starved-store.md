# One store's probation hid another's starving

Found by an independent tester of strained machines.

## How it showed

Of five stores, one was well again but on probation for slowness. Another then got 3% of a core, was never found slow, and left cells without writes for 36 s.

## Cause

Only one store in ten may be slow at a time, so that moved load cannot cascade. Stores on probation counted towards that. Any second strained store was a veto too.

## Fix

A slow store counts only while it is still in trouble. Neither limit holds for a store whose work waits long while it gets under a quarter of the usual CPU time and most stores are well: moved load makes a store use more, not less.

## Tests

`TestAStarvedStoreIsFoundWhileAnotherIsOnProbation` and `TestAStarvedStoreIsFoundWhileOthersAreInTrouble`.
