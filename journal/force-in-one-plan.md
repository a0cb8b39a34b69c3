# A force is one plan, and losses are judged by lineage

Forces had 19 bug files, and two bugs were open. Most had one of two causes.

- **A force stood.** The leader planned it again after each fault, and gave a plan up for a store with more. So it needed rules for what it might take instead, for reports that came late, and for its own earlier markers. It [looped](bugs/force-outdoes-itself.md), [outran a report](bugs/force-outruns-a-report.md) and [waited for good](bugs/named-force-waits.md).
- **A copy inferred its loss from the order of marks.** An entry earlier than `Kept` passed for kept. That is false whenever the kept log has left that entry's epoch sooner, as [after a failed plan](bugs/force-on-marker-hides-lost-writes.md).

## One plan

The leader now makes no forced plan by itself. `--keeps` must equal what the plan keeps, the admin API demands it too, and the next home cuts its log to that entry. A mark names a whole history, so this pins the data whichever store supplies it.

After a failure the record goes on showing the force, as before, since the plan may have overwritten logs. Ending it by itself would let two restarted members be compared again, which the model does not allow. So no format changed, and nothing waits for the cluster's version.

One thing still ends a plan without a fault: a verified member that returns, complete and with more. That is a failure too, and an ordinary plan follows. Leaving it out would save 14 lines, and bring back [a loss](bugs/named-force-ignores-returned-home.md).

**The price.** An operator forces again after a fault, which undoes [an earlier fix](bugs/force.md) on purpose. The command says so within 3 s. A log in pieces takes a force for each relay, and the dry run warns of that.
Scripts that gave `--keeps 0/0` for "anything" must now read the dry run.

## What a leader need not remember

A force was refused if a store that held more had gone down since the cell got stuck. That was to keep it from losing more than its dry run had shown, and [a restarted leader had forgotten](bugs/floor-record-lifts-force-guard.md). The exact `--keeps` does that job with no memory.

One case is still refused outright: the pair are back beneath the floor, and their spare is down and *not known to hold less*. Ignorance now refuses more, never less. If it is one of the pair that came and went, a new dry run shows the larger loss, and that force is accepted.

## Lineage

| Option | Verdict |
|---|---|
| Record the log's own end as kept | Built, as the dry run should show it. Alone it leaves the inference in place, and the members cannot always tell the own end |
| Every copy sets its whole state and log aside, and `cell lost` compares rows with the live cell | Argued, not built. Rows say nothing of a table that changes, as all of appkit's do, nor of a cancel, so each such force would end in doubt. The copy that is forced cannot give its state up, and each force would read every copy whole |
| Put the kept log's epochs in the record | Argued, not built. A new format, which would not help before an upgrade is finalized |
| **Compare the logs' outlines** | Built |

One writer makes all of an epoch's entries, so the last position of each epoch describes a log exactly, in a few marks. Every copy that meets a force now writes its outline to `lost/`, with each entry that it cannot *show* to be kept, and sets its state aside before replacing it unless that too is shown.
The source's outline is the kept log's. `cell lost` then has three answers for an entry: the kept log has it, lacks it, or is not known so far back.

The third is common, for a spare that was down for long. Such entries are excused if the known part begins with a committed entry, since that lies above all that was acknowledged. Otherwise they are `unsure`, and the command exits with 4.

**What the model corrected.** The first rule excused them unless the copy had missed forces. `spec/lost` refuted that after 2.9 million states, with three forces that go back and forth between two branches: the committed entry must also be no older than the force before. With that it has no violation in 1,740,101 states, and each of five rules is needed.

A copy lists at most 4,096 entries in doubt, or a stale spare would write minutes of log as JSON in a worker's turn. Beyond those, lost entries are counted and their rows are searched for in the state, as trimmed ones are.
Reading the code for this showed two more holes. A spare that was refilled from a snapshot deleted its lost state, and a store that was up and had yet to learn of the force counted as heard.

**What real processes corrected.** With the bug staged and the spare still down, the list counted two lost entries of three. Entries known to be committed were ticked off by position, and the failed plan's marker, which was now listed, stood in one.
With a single deposit and the spare gone for good, that was "0 writes" again. Only a log that reaches the old pair's epoch now accounts for them, and only beneath a later plan's marker. A marker is told by being empty and the first of its epoch, so a mistake counts too many, never too few.

**Writes that came back.** A force onto a named store can return to a branch that an earlier force had left. The earlier list was shortened only if the later force's last entry lay between the earlier one's and its epoch, which is the order of marks again: a failed plan's marker on either branch defeated it. Each log is now also held against the later forces' lineages, and the latest that can tell decides. Asking only the very latest would list the writes again once a third force had trimmed past them.

## All cells at once

`cell force --all` is made of single forces, since a command has room for one, and so needs no new format. Its `--keeps` is a digest of each cell's epoch and entry. With two of the lab's five sites killed and a third store restarted, it reopened 41 cells in 5.1 and 7.1 s, of which 1.8 s are the dry runs. One by one, 26 had taken 17 s. Signing off the 41 took 8.6 s.
One command for all would take one round trip, and was not worth a format.

## Beside b12e7723

Each half works alone, and both mixtures were run on real processes: the cell reopened, and either release's command listed the three lost deposits. An old leader still lets a force stand, and gives no `keeps`, so `--all` refuses.
An old next home does not drop a failed plan's entries, which are then listed though kept. The marker's bug is left only where the leader and the returning store are both old.

## Size

The mechanism is no shorter, where 450 lines fewer had been hoped for. The failover rules lost 120 lines, and exact judging took them back. `--all` adds 160 more.

`Record.Earlier` stays: it is a stored format, and with it a copy that missed two forces gets an exact list. So does the search of states, which is the only way to the rows of trimmed entries.

## Tests

The simulator now checks every entry of every log that is set aside against its true history, and that no forced plan lacks an operator. In 1,500 seeds of `TestForces` there were 2,299 forced plans, 1,628 promoted, and 6,941 logs set aside. One seed failed by the checker's fault, which asked for entries that the disk had trimmed.
Three tests of standing forces went with them, and the trace `force_stands` became `force_fails`.
