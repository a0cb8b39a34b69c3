# Cells failed back to a copy that could not tell old keys from new

**Found by** a tester, who was a model. A store missed a restore, and came back while the old archive was down. Its cells failed back to it within 4 s, and refused every new payment to the end of the run (2 of 2). A reviewer, also a model, saw that `--safe-to-restart` and `rollout` counted such a copy as whole.

**Cause.** Only `restore` asked whether a copy had indexed the volumes that it inherits, and only of the pairs of that moment.

| Option | Verdict |
|---|---|
| Report the copy as incomplete | The safety rules take that for a gap in the log. A cell whose last copy is unindexed could then not reopen at all |
| One flag in the report | A copy that has yet to apply the restore's entries knows of no volume. Its home can call it current before its next report |
| **Report the volumes named and indexed, and hold each copy to its home's count too** | Chosen |

**Fix.** No planned move puts such a copy in a pair. A failover ranks it below a store with no copy, which checks nothing until its snapshot brings the index. If it was the last resort, the cell leaves it a second after a better copy is up. The cell is neither settled nor protected meanwhile, and a rollout takes each volume indexed for progress. No safety rule changes: these are choices among plans that were already allowed.

On three sites there may be no other store, and the cell would then wait for the archive. So a copy that fails to index borrows the index's files from another, as a damaged one borrows segments. It checks them against the log's digests first. Letting an unindexed standby skip its check of new keys would have needed no transfer, but gives up a guard against paying twice.

**Cost.** Three bytes in each report. A store of 068a7675 tells nothing, and is taken for ready as before.

**What is left.** On three sites, a cell that loses a member while its third copy is unindexed takes no new key until that copy has its index, or the member is back. With years of history that can take over 30 s. A copy borrows only after a failure, so an archive that hangs first costs a call's time limit.

**Tests:** in the simulator, `TestACellFailsBackToACopyOnlyOnceThatIsIndexed`, `TestAFailoverPrefersAnEmptyStoreToAnUnindexedCopy`, `TestACellLeavesAnUnindexedCopyThatWasItsLastResort` and `TestACellLeavesAnUnindexedHome`. Also `TestACopyThatCannotReadItsInheritedVolumesBorrowsTheirIndex`, `TestWhatEachCheckLetsPass` and `TestAnUnindexedCopyDoesNotStandInForAWave`.
