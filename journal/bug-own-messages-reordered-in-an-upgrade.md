# In mid-upgrade, a cell's messages to itself arrived out of order

**Found by** an independent tester of the [fix for entries that stop a cell](bug-entries-that-stop-a-cell.md). No release had it.

**How it showed.** An upgraded home was killed, and a store of ee73f9b took over. Seven of eight ids saw their numbered messages as 85, 94, 95, 86, 87.

**Cause.** That fix queued a cell's own messages like any other. ee73f9b runs them within the write, so its writes overtook the queue that it inherited.

**Fix.** They run within the write again, each with its own limits, while none waits before them and the entry has room. Only the rest are queued.

**Left.** A cell whose own queue is not empty can still be overtaken after a failover to ee73f9b. That takes a receiver which fails, or an entry past 768 KiB, in mid-upgrade.

**Test.** `TestAMessageWithinACellWaitsOnlyForWantOfRoom`.
