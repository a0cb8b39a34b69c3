# Readers that caught up at one gateway slowed each other

**Found by** a tester, a model, after the reader had become a pure step. Eight to 30 readers at different cursors got a quarter of 068a7675's rate, and most pages listed sound cells as behind.

**Cause.** Counters in a real gateway showed 3.3 events fetched for each one given. Every reader kept 8,000 events ahead, from all 256 cells, in a memory for 50,000 to 100,000. Pages were dropped before their cell's turn. The old reader took whichever pages it had, but the new one must wait for the cell in turn.

**Fix** (`follow/ahead.go`). Readers that catch up divide the memory. Each asks only for the cells that come next, as far as its answer needs or its part holds. The steps, each on top of the last, in thousands of events a second:

| Step | 8 readers | 30 readers | Pages with cells behind, of 30 readers' |
|---|---|---|---|
| Before | 62 | 55 | 93% |
| Ask in turn, within a share | 137 | 126 | 25% |
| Count drafted events too, and keep first pages short | 122 | 138 | 14% |
| Pages of 125 events, not 31 | 186 | 90 | 38% |
| Keep the pages that a draft has | 193 | 135 to 147 | 3 to 5% |
| Pages of 250, and answers that end with a page | 163 | 83 | 28 to 45% |
| Ask further only for cells that were tried and had nothing | 200 | 90 to 147 | 0 to 19% |
| 16 short asks at a cell, not 2, and no waiting behind a slow one | 171 | 158 to 173 | 0 |

**Guessed wrong.** Longer pages first made it worse: every cell that a reader had finished let it ask for one more page. And once nothing was wasted, readers still bunched up behind a cell's two asks.

**Measured** in turn, on three shared cores, for 4 s each. No page had a cell behind.

| Readers | Now | 068a7675 |
|---|---|---|
| 1 | 110, 127, 124 | 108, 105, 109 |
| 8 | 197, 147, 165 | 170, 134, 123 |
| 30 | 172, 147, 171 | 177, 175, 206 |
| 512, at 400 cursors that share many pages | 634 | 379 |

The tester's script, run later on busier cores, gave 89, 114 and 140, with cells behind in 5 of the 958 pages of 8 readers.

**Cost.** Thirty readers get about 12% less than from 068a7675. Among many, pages are shorter than `limit`, down to about 32 events. In the simulation, 512 readers fetch 748,000 events to be given 600,000, counting those still held. The gateway's peak memory was 462 to 521 MB, the last with 512 readers, against 448 to 473.

**Test:** `TestReadersThatCatchUpFetchEachEventOnce` counts the events that 1 to 512 simulated readers fetch.
