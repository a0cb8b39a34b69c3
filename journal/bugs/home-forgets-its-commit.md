# A home that had lost its log dropped a committed entry

The simulator found it, in `TestDamagedFills`, once an unrelated change had shifted its timing. It was not seen on real processes.

A home committed entry 9/30, and its disk failed before it had applied it. It then lost its log, which it began again above 9/29. Later plans gave it the log back, and one made it the log source. It cut the log to 9/29, and the cell opened without an entry that another copy had applied.

**Cause.** A log source that was the latest home drops what it never committed. The loss of its log had reset its commit position, but not the note that it had been that home.

**Fix.** Whatever resets the commit position clears that note, as a restart does. It then keeps every entry, like any other log source. **Cost:** writes that were in doubt may commit without the standby's check, as after a restart.

**Test:** `TestHomeThatLostItsLogDropsNothingOfTheOneItIsGiven`.
