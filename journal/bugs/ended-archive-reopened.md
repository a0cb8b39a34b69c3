# Members on old folders pruned an archive that had been ended

**Found by** an independent tester of the operator's tools.

**How it showed.** The backup was stopped, and started in a second place. All members then went back to copies of their folders from before that. The cluster wrote to the first archive again, and within 50 s, at a retention of 10 s, had deleted every cut that it had held. `status` found nothing, and `backup start` refused the second archive.

**Cause.** The archive recorded each retention, against just such members, but not its own end. And `start` knew only the archive before the members' last.

**Options.** The leader could write the mark as it leaves a place, which would cover callers of the admin API. But a `start` that fails puts the last setting back, and the leader cannot tell that in advance. A mark dated by the command's clock could sort before the setting, or after the next one. Members could refuse to write to an ended archive, but the cluster would then have no backup, and new cuts harm no old one.

**Fix.** `backup stop`, and a `start` elsewhere, record a retention without end, a microsecond after the setting that they end. While it is the latest, nothing expires, and `status` has `backup_unexpired` with the cause. An earlier release takes it for a long retention. `start` also accepts the archive that follows the members' last, if it is given `--retain`.

**Cost.** A `stop` or `start` waits up to 10 s more for a place that hangs. One that cannot be reached gets no mark, and the command says so.

**Tests.** `TestASettingThatGoesBackToAnEndedArchiveDeletesNothingAndSaysSo` and `TestCommandsMarkTheArchiveThatTheyEnd`.

## The commands were not enough

**Found by** a reader of that fix. A change through the admin API made no mark, and nor did a command that could not reach the place.

**Fix.** The leader marks every place that the setting leaves, and tries until it can. After a stop, the setting itself names the place. After a start elsewhere, each member remembers it, and the new archive lists it in `ID/unmarked`, which outlasts a restart of them all. A list in Raft would have changed the members' format.

The leader waits for the first cut in the new place, or for a minute, so most starts that fail leave no mark. Otherwise the command puts the setting back a microsecond after the mark. It passes no mark that was there before it began. A command that cannot learn the setting no longer warns.

**Result.** On processes, a backup was stopped while its folder was away, and all nodes restarted before that returned. Members on old folders then kept every cut, and `status` named the end. 3211a523 kept 11 of 24. That was one run of each.

**Cost.** One read at each election, and two every 5 s for as long as a place is gone. If a start fails after its first cut, and the command cannot reach the old place, nothing expires there until the next `start`, as `status` says.

**Tests.** All five cases of `TestTheLeaderMarksAnArchiveThatHasEnded` fail without the fix. `TestASettingThatIsPutBackLetsCutsExpire` and `TestAStartThatFailsAfterACutLeavesTheLastArchiveUnended` are its opposites.

## The leader ended the archive in use

An independent tester of 82fc861f had a `start` fail that named the same bucket by another endpoint. The leader later marked that URL, which was the live archive, and no cut expired again. We had taken two URLs for two places.
A setting that gives way to an earlier one now gets no mark. `TestAFailedStartByAnotherPathDoesNotEndTheArchiveInUse` fails without that.

## A list that nobody had read

**Found by** `TestTheLeaderMarksAnArchiveThatHasEnded`, whose case of two changes failed in 2 of 93 runs on f051a8c8.

**Cause.** After a restart of all members, only the list in the current archive names a place that is still unmarked. The leader reads it after its first cut. If the backup moved on before that, it marked that archive and never read the list.

**Fix.** The leader reads a place's list before it marks the place, and takes on what is there. That costs one more read for each mark. A new case of the test changes the setting a quarter of a second after the restart, and failed 5 times of 5 without the fix.

## Both mark, by one routine

Neither the command's mark nor the leader's can go. Only the command's is there when it returns, so that an operator may then stop every member, and it may have a way to the place that the leader lacks. Only the leader's covers the admin API, and is tried again. Both now call `Ending.Mark`. So the command too leaves an archive with no cut unmarked, which has nothing to keep.

## What is left

The members may go back before any leader has reached the place. The archive is then as after an outage of its storage, and their folders as after a power cut, so they cannot tell. To stop expiry after every such gap would let an archive grow without bound after ordinary faults. The stores could remember the end, but they may go back too.
`TestAnArchiveThatIsOutOfReachFromItsEndUntilTheMembersGoBackKeepsItsCuts` shows it. A place is also forgotten if all members restart between a start elsewhere and its first cut, and the command has not marked it.

## A listing that hangs

When the command and the leader came to share `Ending.Mark`, the command gained the leader's look for a first cut. An independent tester then had a bucket's listings hang. That look used up the whole time limit, the mark was not written, and after the members went back 13 of 13 cuts expired.
The look now has 3 s of its own, and if it fails the mark is written. `TestAnArchiveWhoseListingsHangIsStillMarkedAsEnded` fails without that.

## The marks are gone

The case that was left is closed, and the marks are deleted: [no founding may expire cuts](../backup-expiry.md#the-consent-is-the-operators-for-one-history) until an operator starts the backup again.
