# In mid-upgrade, a cell's messages to itself arrived out of order

**Found by** an independent tester of the [fix for entries that stop a cell](entries-that-stop-a-cell.md). No release had it.

**How it showed.** An upgraded home was killed, and a store of ee73f9b took over. Seven of eight ids saw their numbered messages as 85, 94, 95, 86, 87.

**Cause.** That fix queued a cell's own messages like any other. ee73f9b runs them within the write, so its writes overtook the queue that it inherited.

**Fix.** They run within the write again, each with its own limits, while none waits before them and the entry has room. Only the rest are queued.

**Test.** `TestAMessageWithinACellWaitsOnlyForWantOfRoom`.

## Those that are queued all the same

A cell whose own queue was not empty could still be overtaken after a failover to ee73f9b. That takes a receiver which fails, or an entry past 768 KiB. The upgrade step warned of it, and an independent reader pointed out that order is promised.
In a lab with one upgraded store, message 1 waited for a failing receiver, the store was killed, and message 2 was sent. They arrived as 2, 1.

| Option | Verdict |
|---|---|
| Fail the write, as ee73f9b does | Whether a message can run would again depend on where its id lives, and a receiver's own messages could be stuck for ever |
| Have ee73f9b refuse only writes that send within the cell | Those read nothing of the kit's that another write does not |
| **Make the record of a cell's own queue one byte longer** | Chosen. ee73f9b cannot open such a cell, and keeps its data. A cursor within a group works the same way |

They then arrived as 1, 2, and `verify` was sound.

**Cost.** The cell is closed where it would have answered wrongly. The earlier store's refusal counts as a restart, so the cell waits for the killed home, as `status` says, and needs a force if that is gone for good.
In the lab the other cells served throughout. This one took a write 7 s after its home's return, 65 epochs later.

**Test.** `TestAReleaseThatWouldOvertakeACellsOwnMessagesCannotOpenItWhileTheyWait`.

## A home that stood down over and over

A tester of that fix found that the controller had no lasting memory of a home that stands down because its program cannot use the cell. No answer was wrong.

| In mid-upgrade | In 70 s |
|---|---|
| A cell whose own message waits belongs on an earlier store, and is failed back to it again and again | 249 epochs, and at most 1.1 s without a write |
| A cell is part-way through a group, and its upgraded home restarts. Two earlier stores open it, and stand down in turn at the next batch. It never serves for long enough to be failed back | 402 to 696 epochs, at most 5.1 s without a write, and the group waits |

By reading, both end once the store that stands down is upgraded. These were weighed:

| Option | Verdict |
|---|---|
| Undo the longer record | Brings back messages out of order, which is worse, and leaves the second case |
| Note a setback against the store | Holds up the failback of all its other cells, for one that it cannot use |
| Have an earlier store refuse to open a cell in mid-group | Closes a cell that now takes writes, and turns the second case into the first |
| **Remember, for each cell, who stood down: put off the failback, and prefer a copy outside the pair** | Built later |

The memory is one more offence in the table of probations. It counts only a home whose copy is still sound, and acts only from the second time, so the plan after a disk fault or one bad write is as it was.
A restart ends it, since that is how a program is mended. The store stays the cell's standby, which runs no machine. If every copy stands down they still take turns, as the cell is closed anyway.

**Tests.** `TestACellIsNotFailedBackOverAndOverToAHomeThatStandsDown` and `TestACellLeavesAPairThatStandsDownInTurn`.
