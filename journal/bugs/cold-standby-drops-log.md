# A standby that keeps no row in memory never takes a long Append

**Found by** seed 127006407 of the simulator, one of 10,000. It fails on 3211a523 too. It is **still open.**

**How it showed.** With no fault but slow reads, three of four cells committed next to nothing for 19 s, and then failed over again and again. No write was lost.

**Cause.** A standby checks the rows that each entry read. It fetches all that miss in memory, and then tries the whole Append again, up to 256 times. In this run a tenth of all reads miss, however lately the row was fetched, and a fetch takes up to 400 ms.
So an Append of 70 entries nearly always misses again. It is dropped after 1.5 s, long before the last try, which would wait for the disk. The home sends it anew, and the count begins again.

A real cache keeps what it has just read, unless it is under great pressure. An independent tester of applications saw reads stuck for 90 s with the cache constantly emptied, which may be the same kind.

| Option | |
|---|---|
| Wait for the disk on the third try | The seed passes. But a request's reads depend on each other, and need their many tries: the whole store would stall on ordinary cold requests |
| Do so for Appends alone, or keep the fetched rows with the Append | Not tried. It came after the last time for changes to the request path |

**Test.** `TestAStandbyThatKeepsNoRowInMemoryStillTakesItsLog` is expected to fail.
