# A failed plan's marker let two old disks pass

**Found** by an independent tester, on real processes. Both of a pair returned on old disks while the spare was away. A plan wrote its marker, 2097153/4 above 5/3, and failed.
The spare then came back, and the next plan ignored it: 85 of 85 cells lost their latest deposits, whether the spare had applied one (5/4) or held ten unapplied (5/13).

**Cause.** Logs were compared by their last entries. The marker filled the place of a committed entry under the floor, and its epoch outranked every real entry.
That order is right only if each plan began from all that was acknowledged. The same mistake was in four more places:

- One of the pair that got its right disk back, as `status` advises, lost to its partner's marker. It was overwritten, or the cell stayed closed.
- Two third copies were compared in the same way.
- A force preferred the marked log once markers or early writes had made it as long as the floor, and its dry run warned of no loss.
- A force did not see that the marked copy could reach a spare's tail.

## The fix

A log is judged by its **own end**: the last entry beneath those of plans on two restarted members. Such a plan cannot serve jointly, so it has committed nothing.
No log shows what kind of plan wrote an entry. So these plans have a cause of their own, `logs_compared`, and the members' state keeps the epoch of the first until the cell has a new pair.
A report's `Ends` then gives the entry. Without that epoch, a log that has passed a known commit by is still judged by what it has up to that commit's epoch.

| Option | Verdict |
|---|---|
| Leave out every unpromoted plan | No. One that served jointly has acknowledged writes, and after a power loss its reports look the same |
| Stop whenever a copy has more beneath a marker | No. A spare is often ahead of a failover's source, so a power loss in a failover would need an operator |
| Have the store cut the marker, as after a force | No. The cut must then be durable before every report, and stores of earlier releases would not make it |
| Put the epoch in the record or the marker | It would outlast the members' disks, but changes the wire and the stores' format |
| Keep the epoch in the members' state | Chosen. No command reads it, so a member of an earlier release skips it and stays in step |

A force still records the log's real last entry as kept, since its stores keep those entries. Only the order among logs has changed, which [leaves a bug](force-on-marker-hides-lost-writes.md).
The first draft also noted forced plans. That is needless, as stores cut those markers, and it made a released snapshot differ from the replay of its log.

**Cost.** A snapshot gains a field while such a plan is unfinished. The wire is as it was.

**Tests.** `TestAPlanOnTwoOldDisksHidesNoWrite` in the simulator, of whose 16 cases 14 failed before; `TestALogIsJudgedByWhatLiesBeneathPlansOnRestartedMembers` and
`TestAForceCountsNoEntryOfAPlanOnRestartedMembers`; the rule and mutants `own-end`. The model had missed it because its controller always heard the spare before any plan.

**Not covered.** Entries that nobody knows to be committed, if the failed plan was made by an earlier release or the members have since lost their state.
