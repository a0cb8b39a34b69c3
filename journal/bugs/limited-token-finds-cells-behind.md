# A token with `accounts` was told that sound cells were behind

**Found by** a tester, a model. Beside a reader that followed all events, 7 of its 12 polls took 1.8 s and listed up to 45 cells. 068a7675 does so too.

**Cause.** An empty answer needs each home's word that it has nothing more, and that word belonged to a position. The other reader's asks brought events that the token may not see. Those moved it to a position that only a follower had answered, so busy cells were never all confirmed at once.

**Fix.** The request remembers which homes have confirmed. Its wish that the next ask go to the home also moves on to the page's end, or a cell that always has events would never be asked there.

**Guessed wrong.** At first that word stood for the whole request. `TestSeeds` showed at seed 13 that it can then be over 3 s old, so it stands for the first 2 s. Nothing else was tried, and it costs no ask.

**Test:** `TestALimitedTokenFindsNoBusyCellBehind`.
