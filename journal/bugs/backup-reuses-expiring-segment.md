# A snapshot could reuse a segment that was about to expire

**Found by** reading the argument that reuse and expiry need no lock. No release had it.

**Cause.** A home took the list that sorted last in the archive for that of the cell's last snapshot. But a list is written before the hot state, so an abandoned snapshot leaves one too, and that of a replaced home can sort after its successor's.
Expiry keeps only what the snapshots of cuts list. If the successor had replaced some segments, the next snapshot took the old ones from the abandoned list.
A cut that was announced after an expiry had read the manifests, and before it removed those segments, did not restore.

**Fix.** A home goes by the last snapshot in its own head. If it has none, it goes by the newest cut, which stays while the cell holds cuts back.
To have expiry keep what any list names was weighed by argument: it would rest on a listing, which may be short.

**Test:** `TestASnapshotReusesNothingThatIsAboutToExpire` stages that order. A lab never met it: with snapshots due every 2 s, a retention of 10 s, moves, pauses and kills for 150 s, all 22 exports were whole before the fix, and all 29 after.
