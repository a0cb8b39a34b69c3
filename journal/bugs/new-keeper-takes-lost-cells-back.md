# After the members restarted, partial cuts took a lost cell back to the last sound cut

**Found by** a tester, who was a model. One pair was lost, and later a second. After a rolling restart of the members, `restore --partial` gave 100 for accounts of the second pair that earlier partial cuts had at 10,100.

**Cause.** A member that starts takes the cells' heads from the last sound cut, and dead stores report none. The keeper also read the newest partial cut, but used it only for a cell whose head had no snapshot.

**Fix.** A member takes the heads of both as it reads the archive's end, and passes over partial manifests that are damaged. The keeper's own, later reading is deleted. Taking the heads only there would have left the stores to go on from the older ones, with a new snapshot for each log that had been trimmed.

**Cost.** One more listing as a member starts, or becomes the keeper.

**Test:** `TestARestartOfTheMembersTakesNoLostCellBack`.

## A keeper that could not write them stayed

The same tester made the archive read-only for the keeper alone, with a pair lost. It was still the keeper 92 s later, and no partial cut had come. Only failures of sound cuts counted against a keeper, and with none to write it had none. A failed round of partial cuts now counts too.

**Test:** `TestAKeeperThatCannotWritePartialCutsIsReplaced`.
