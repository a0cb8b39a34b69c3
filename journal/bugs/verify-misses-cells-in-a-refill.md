# `verify` left cells out of its books while a copy was being filled

**Found by** CI, where `TestALostWriteIsListedAfterItHasGoneCold` failed once after 56 s, with its message cut off.

**Finding the cause.** A reader suspected `spoiltByMove`, which did ignore moves beside an unsigned force. But this test has dead stores, beside which no move is followed anyway.

| Tried, on the test as it was | Runs | Failures |
|---|---|---|
| Three at once on four busy cores | 9 | None |
| A `verify` every 3 s through the moves that follow | 66 readings | None |
| Stores paused for up to 1.2 s, or the disk frozen for up to 1.6 s | 19 | 6, all by a wait that ran out after a move that the test had not asked for |

Those waits take 60 s, so none was CI's failure. The package had run to its end, so nothing had panicked, and 56 s is the length of the whole test. That left its last check, whose message is long enough to be cut. Reading the audit then gave a way to fail it, which a plain lab showed: with two stores killed in turn, and `verify` begun 0.8, 1.0, 1.2 and 1.4 s after the second, it counted 243, 249, 254 and 256 cells. The test verifies just after a store has returned, and a slow disk stretches that window. We could not make the test itself fail so, and so this cause is inferred.

**Cause.** A store pins its copies, and a second later notes how far each has applied. The furthest copy then counts the cell, "since it is sure to be able to". A copy that a snapshot has filled in between is as far as any, but its pinned view is empty, and no log leads from there. The result said so: it was `partial`, with the copies listed. No answer was wrong.

**Fix.** A store brings each view to its own mark before it reports, which it had to do afterwards anyway, and names those that cannot get there. Another copy counts those cells. Moves are now followed under every verdict but `faulty`.

The test holds its cell except for the faults that it means, reads the pair after that hold, and waits until every cell has two whole copies before each kill. Its demands are the same.

**Tests.** `TestACopyThatCannotReachItsOwnMarkSaysSoBeforeAnyIsChosenToCount`, `TestEveryCellIsCountedThoughOneOfItsCopiesIsFilledMeanwhile`, and two cases of `TestASpareThatAMoveIsFillingIsReadOnceItIsWhole`.
