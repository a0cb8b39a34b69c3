# One closed cell holds back every cut, and a restore outran the log

Both were known from the first measurements of [the backup](../backup.md).

## The closed cell

**How it showed.** With one cell closed, the newest cut aged without bound, and a restore lacked every later write of the other 255.

**Cause.** A cell's part in a cut was a committed mark, and a closed cell commits nothing. The mark is more than is needed. Cell X at entry a is a sound part of cut n if and only if no other cell, before its own mark of n,
took a message that X sent from a later state.

**Fix.** A home that has marked nothing for 2 s reports a standstill: its last applied entry, and the highest cut that it has heard of. Two rules make that sound.

| Who could send from a later state | Why no cell takes it too early |
|---|---|
| This home, when its standby returns | Each message carries the highest cut that the home has heard of, marked or not. That includes acknowledgements which were already waiting for their entries. |
| A later home, which may not have heard of the cut | The leader first has every other part, and then has a majority confirm that no pair has been promoted. A next home that serves jointly hears the cut from this one. |

Only the process that the record names as home gives one, and only once it has applied its pair's marker. It covers a standby that is lost under a hold or with no other site in reach, a dispute, and a home that refuses all writes.

| Option | Verdict |
|---|---|
| Go on with X at its last mark | Unsound. It is a force made silently. |
| Send a message only once its entry is archived | Sound, but a slow archive would stop transfers, which it is promised not to. |
| Put a made-up mark in the archive, so that readers need no change | Rejected by argument: a feed would take its position for that of the next real entry, and skip that entry's rows. |
| Take a surviving standby's whole log | Rejected by argument. It cannot tell which of its last entries were committed. Too few tear the cut, and too many give a feed rows that the cell may yet drop. Without a hold, such a cell fails over unless it is also cut off or has only a tail. |
| Record in each cell how far it depends on every other, and upload from the spare | Not built. It would find a sound cut for a lost pair when the spare happens to have enough, at the price of a mark in every message's entry. |
| **The home's word, confirmed by the leader** | Built. |

The first guess was that no fix could help without a mark in a log that takes no entries. In the simulator 600 seeds check 11,949 cuts with a standstill, taken of busy homes too. Of 60 seeds, 39 fail if messages carry only
the marked number, and 47 if any copy may give a standstill.

**Cost.** One round of Raft's heartbeats for each such cut. Reports and manifests grow by a list; earlier releases find no mark in such a cut, and refuse it. No bundle from after the cell closed expires until it opens.

### Without its home, no cut can be shown to be sound

Let entry a be the last of X that any store in reach, or the archive, holds. Suppose that X then committed a debit of 10, cell Y credited it, and Y's account spent it. Every later state of Y holds money that never left X at a,
and Y cannot be rolled back in part, since its later writes depend on the credit. So **no cut with Y's later writes exists**, whatever the design, unless transfers wait for the archive or a third disk. `cell force` gives those entries up on an operator's word, and cuts then go on.

X may also have done nothing after a, and a cut then exists. It can be taken only on the word of something that can tell the two runs apart:

| What is left | Can it tell? |
|---|---|
| The archive, or the spare | No. Neither is waited for, so each can be the same in both runs. |
| A home or standby that has restarted | No. On a disk image from entry a, it starts exactly as in the idle run. Only its partner could show that, and with its partner the cell opens. |
| A running standby, with entries that it does not know to be committed | No. If it leaves one out, its message may have been sent. If it takes one in, the cell may yet drop it, and a feed would have rows that never were. |
| A running standby with only a tail | It can, but has no state to give. |
| A running, complete standby that has applied all its log | Yes, if it passes each cut on to a home that is only cut off. But such a cell fails over at once, unless it is disputed, held, or has no store at a second site. Not built. |
| The other 255 cells | Yes, if each logged how far it depends on X. Not built: that costs a mark in every message's entry, and finds no cut once a transfer has left X after a. |

So the last two would shorten some waits, and neither can end the wait for a cell that was lost while busy.

Meanwhile the other cells' logs and snapshots go on being uploaded, so the first cut after X opens has all their writes. No cut expires, since ages count from the newest. `backup status` names the cell. `TestCutsGoOnWhileAClosedCellHasNoHome` shows the wait, and is expected to fail.

### A second look, for a design that would end the wait

The best design that we could find takes every cut that exists. Each message carries its sender's applied mark, and the entry that takes it notes that beside its changes, at about 6 bytes and no row.
The leader reads every bundle anyway, and keeps for each cell X the highest mark d that others rest on. Since a message left from d, d is committed, so any copy that has it may upload up to there, verified or not. X at d is then a sound part.

It was not built, for two reasons.

**When both of a pair die under load, no cut exists.** In a lab of five stores on two cores, at 2,000 requests a second of the transfers workload, two stores were killed at once, and the 25 closed cells were forced onto all that the living stores had.
In three runs of three, `verify` found credits whose debits no living copy held, or settled transfers that their recipient had lost. That leaves it a cell under a hold, which `release` ends,
a home that restarts while its standby is down, and idle cells. For those it would add to every transfer's path, and change the log's format.

**Such a cut could not be called fresh.** Take two runs in which both of X's pair are lost: in one X was idle, and in the other it had just acknowledged a deposit. A deposit sends no message, so nothing that survives differs.
A cut's age says that it has every write acknowledged before then, so in both runs the age must count from X's last mark, and `backup status` and `backup stop` must go on failing.
`TestCutsGoOnWhileAClosedCellHasNoHome` demands an age under 3 s with no copy to vouch for the cell, so no truthful design passes it. It could be met only where a verified standby still runs.

What would help in every case is a force at the time of the restore: the leader keeps one more manifest, with the lost cells at the end of their archived logs, and an operator may choose that over the last sound cut.
It would lose those cells' last second or two, where today a second disaster during the wait loses all later writes of every cell. It needs the listing of lost writes that `cell force` has, and origins above any epoch that the lost cells may have reached. That was [built later](../partial-cuts.md).

## The log during a restore

A restore wrote faster than the stores flushed and trimmed, and took each log to 3.4 GiB against its limit of 1. A store now refuses a restore's load while its log is a quarter over the limit (16 MiB at least),
and the command then holds back all its cells, since that store is also standby to other homes. Callers' writes are not affected.

A million accounts into five stores with `--log-mib 16`, one run each on a shared machine with a load average over 100: the largest log was 78 MiB before and 37 MiB after, and the restore took 6 s
and 26 s. At that limit the stores flush far more often than at the default, where it was not measured.

**Tests:** `TestCutsGoOnWhileACellIsClosed`, `TestWritesBesideAClosedCellAreRestored` on real processes, those of `standstill_test.go`, the simulator's `TestCuts`,
`TestClosedCellExpiresNoCutAndLosesNoWriteOnceItOpens` for a cell without its home, and `TestLogIsOverrunUntilItIsTrimmed`.

`TestCutsGoOnWhileAClosedCellHasNoHome`, which no truthful design passes, was later replaced by `TestNoCutIsCalledFreshWhileAClosedCellHasNoHome`. That demands a true age, the cell's number, a last cut that restores, and a fresh one within 3 s of a home.

A second reader, who had not written that change, agreed that the old test was wrong: its run cannot be told from one with an acknowledged deposit, in which an age under 3 s is false. The manual had always excepted this case, so no promise was weakened.
The reader added the demand that the backup shows as stale after 30 s, and put the limit, with what a restore then loses, in the guarantees.
