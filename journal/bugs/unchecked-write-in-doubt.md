# A write in doubt was committed unchecked when both of the pair restarted

**Found** among the gaps of [an earlier fix](wrong-state.md). A home with a wrong balance took a write and synced it, and both of the pair restarted before the standby had refused it. The home's log was the later one, so
the write was committed beneath the next marker, and its wrong value reached every copy. The spare's log could do the same.

**Cause.** An entry is stored without its reads, so it can be checked only as it first reaches the standby. But it reached two other disks first.

| Option | Verdict |
|---|---|
| Drop what the restarted home has beyond its old standby | Unsafe. Nothing tells an intact standby from one on an old disk, and those entries were then acknowledged. The model loses a write without `greater-last` |
| Store the reads in the log | A new disk format. An entry that the next standby then refused might have been acknowledged, so it could not be dropped, and in mid-plan no spare can vote |
| Compare the earlier values of the changed keys after the restart | The same, and it misses a wrong decline, and a value that was wrong only in memory |
| **The standby's disk first** | Chosen |

The second and third were weighed by argument, and not built.

## The fix

A home holds each entry in memory until its standby has it. Only then does it write the entry, and send it to the spare. So what is on any disk has passed the check, whoever restarts. When its term ends it drops what it still holds,
none of which it has committed. No rule for choosing a log changes, and no format or message.

It must not drop them on learning of its own promotion: the standby's answers for those positions still count, and would commit the entries that took their place. The model has all this under `-held`, with the invariant `unchecked`.

A tester of the fix found writes 16 to 22 ms slower in a cell that was receiving transfers. The home still put off its disk while a batch's entry waited for a pulse, and the write that the standby had just passed waited too.
Such an entry is now held anyway, so that rule is gone (`TestAWriteDoesNotWaitForABatchBehindIt`).

**Cost.** The two syncs of a write no longer overlap, so each write takes one sync of the home's longer. A busy store of one or two cores syncs every other round, which adds up to 16 ms. A home with more cores now syncs at each answer,
where it used to wait for its tick. The spare follows a round trip of the pair later. None of this was timed.

**Not covered.** A standby that is filling or replaying checks nothing. A home of an earlier release still writes first, which is why log sources go on dropping what they know was never committed.

**Tests.** `TestAWriteInDoubtWhenBothRestartIsNotCommittedUnchecked`, `TestNoLogHoldsAWriteThatTheStandbyHasNotChecked` and `TestAnEarlyWriteKeepsItsPlaceThroughThePromotion`. Four others needed a home whose log is ahead of its standby's by a write, which sound disks no longer allow.
In the traces `reach` and `forced-old-tail` the standby now has that write. In `TestALogOutOfReachIsRelayed` and `TestALogThatCannotBeReadIsLeftAlone` the standby's disk loses it, after it has been acknowledged.
