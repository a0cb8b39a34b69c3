# A standby that keeps no row in memory never takes a long Append

**Found by** seed 127006407 of the simulator, one of 10,000. It fails on 3211a523 too.

**How it showed.** With no fault but slow reads, three of four cells committed next to nothing for 19 s, and then failed over again and again. No write was lost.

**Cause.** A standby checks the rows that each entry read. It fetches all that miss in memory, and then tries the whole Append again, up to 256 times. In this run a tenth of all reads miss, however lately the row was fetched, and a fetch takes up to 400 ms.
So an Append of 70 entries nearly always misses again. It is dropped after 1.5 s, long before the last try, which would wait for the disk. The home sends it anew, and the count begins again.

A real cache keeps what it has just read, unless it is under great pressure. An independent tester of applications saw reads stuck for 90 s with the cache constantly emptied, which may be the same kind.

Each option ran in the simulator with those settings, on a burst of 300 deposits to one cell, for eight seeds.

| Option | The burst takes | |
|---|---|---|
| None | 11 s to over 30 s | The cell moves in each run that ends |
| Wait for the disk on any message's third try | Not run | A request's reads depend on each other, and need their many tries: the whole store would stall on ordinary cold requests |
| Do so for Appends alone | 2.5 to 6 s | Rejected. One row can need several fetches too, for an index and then its block, so a sound cache would have the worker wait |
| Keep the fetched rows with the Append | Not built | An earlier Append may change them |
| **Try again only the reads that have missed each time** | 0.9 to 2.6 s | Kept. The reads that are left can only get fewer |
| That, also while an earlier Append waits | 0.8 to 1.2 s | Not kept: one more rule, for a case that already keeps its cell open |

**Fix.** `follower.preloaded`. What a standby checks has not changed, only when it stops fetching ahead.

**Cost.** If a row leaves memory between its try and the check, the store's worker waits for the disk. The simulator charges no time for that read, so the figures above leave it out. It was not run on real processes. A standby that has missed nothing for a minute runs none of this.

**Tests.** `TestAStandbyThatKeepsNoRowInMemoryStillTakesItsLog` runs the seed, which any change to the random draws could let pass. So `TestABurstOfWritesMovesNoCellWhoseRowsKeepLeavingMemory` stages the burst. Both fail without the fix.
