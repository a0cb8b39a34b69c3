# A restore could go on in another cut of the same number

**Found by** an independent tester of the backups, as a lead from the code. A test on real processes then showed it, with a manifest made by the test.

**Cause.** A restore goes on by each cell's count of changes, and knew its cut by the archive's id and the number. After a move, both places have that id, and each may have written a cut of one number, on other snapshots.
A restore that was begun from one and finished from the other skipped the wrong changes.

**Fix.** The name that the cells keep also has a hash of the snapshots' names, so the second run wipes them and starts afresh. With the URL in that name, a restore could not go on from a faithful copy.
One that an earlier release began goes on as before.

**Test:** `TestRestoresThatAreDisturbed/by_a_move_of_the_archive`.
