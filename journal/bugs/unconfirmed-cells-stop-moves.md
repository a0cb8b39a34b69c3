# Four unconfirmed cells stopped every planned move

**Found by** an independent tester of the controller, on ee73f9b.

**How it showed.** Four cells were held through a restart of all members, and so stayed unconfirmed. A move of another cell was accepted, and never began.

**Cause.** Any serving cell that could not take a step counted as a switch under way, and four fill the limit.

**Fix.** Cells that are unconfirmed, lost or on an unknown store are not counted.

**Test.** `TestUnconfirmedCellsHoldUpNoPlannedMove`.
