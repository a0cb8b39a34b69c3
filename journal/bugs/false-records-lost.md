# A leader on thin links advised a recovery

**Found by** a tester of faults under load. A leader logged that 201 cells needed `cellgate recover`, and `status` said so for 28, though no disk was lost.

**Cause.** Followers learn of commits from each other, so stores can know records that the leader has yet to apply. The leader ruled that out with one ReadIndex, and then counted as lost
every cell in which it was behind until there was none. With moves going on and a slow link, that included records which it had proposed after the ReadIndex. It could then also halt their plans.
Apart from that, any member that trailed a store gave `records_lost` as the cell's wait, with no proof at all.

**Fix.** The leader notes the stores' epochs as it asks, and counts only those that its state still lacks once that ReadIndex is confirmed. It asks again each second.
Until then, and on followers, the wait is `member_behind`, which advises nothing. A longer wait before the alert was not tried, as a slow enough link outlasts any.

**Cost.** The count of a real loss can take a second more to be complete.

**Tests.** `TestALeaderThatTrailsItsFollowersAdvisesNoRecovery`, `TestOnlyAProvenLossIsGivenTheRemedyOfRecovery`.
