# A relay stayed at a gateway that could read a tenth of the cells

**Found by** a tester, a model. Two sites were cut off from three. A relay at one of the two got 200 with 231 cells behind, and sent none of 271 deposits in 60 s, though it could reach every gateway.

**Cause.** The client stayed wherever its last page came from, and never looked at `behind`.

| Option | Verdict |
|---|---|
| An unready gateway answers 503, or marks its page | Misses a ready gateway that cannot reach some store. With every gateway unready, the sound cells would stop too |
| Try another site, and stay where fewer are behind | If no gateway can read all cells, some never come |
| **While any cell is behind, go on to another site every 2 s** | Chosen. A cursor is good at any gateway, so each cell comes from wherever it can be read |

The client remembers the last four sites. With only the last, it would have gone back and forth between the two, since it prefers a site that it knows.

**Cost.** While a cell is stuck, readers keep moving, and each move loses what the gateway had read ahead. A caller over plain HTTP must move by itself, or leave that to a balancer's `/readyz`.

**Test:** `TestAReaderLeavesGatewaysThatHaveCellsBehind`.
