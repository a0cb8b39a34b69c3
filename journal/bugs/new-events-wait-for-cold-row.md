# A reader that was up to date got no new event while history's place was down

**Found by** a tester, a model. Eight cells were quiet until their rows had gone cold, and the bucket stopped answering. None of 40 new deposits came in 30 s, though all were on the stores. The cells were `behind`.

**Cause.** Once the head had moved on, a store read the index's row at the cursor, only to compare its sum. That row was cold.

| Option | Verdict |
|---|---|
| Each row also has the sum before it | A new format, and 4 bytes an entry |
| Keep each cell's last row from going cold | A special case in periods, and the row is no longer the last once it is needed |
| **Work out the next row's sum from the cursor's, and from that row's events** | Chosen. It proves the same, with what the page must read anyway |

If the sums differ, the cold row still decides, so only it can withdraw a cursor.

**Cost.** One row's events are read twice, when the cursor's row is not at hand. A cell that was behind at `now` may still need cold rows to find its place.

**Test:** `TestAReaderThatIsUpToDateNeedsNoColdRow`.
