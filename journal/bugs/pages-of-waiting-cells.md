# One store's waiting cells had every cell's long pages refused

**Found by** an independent tester of overload. With one store down and not failed over, 55% of healthy cells' pages got 429 on an idle machine.

**Cause.** A page was charged to the gateway's one window until its answer, also while it was only held. Four waiting cells filled the window.

| Option | Why not, or why |
|---|---|
| The charge ends after a second, as credit does | 32 held pages a second would still fill it |
| A share for each store | A lost site has many stores |
| Held pages are not charged | All would be answered at once when the cells opened, which is what the window prevents |
| **A second window and queue, for cells that are moving or silent** | Kept. A cell stays there until it serves something, and may always have one page out to show that |

**Cost:** healthy cells' pages may wait 0.5 s for each 32 cells that fall silent. Up to twice the window, and a page for each cell, can be answered at once when they return.

**Test:** `TestSilentCellsLeaveThePageWindowToThoseThatAnswer`.
