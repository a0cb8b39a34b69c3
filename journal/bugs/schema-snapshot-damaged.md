# After a change of schema, a sound snapshot is called damaged

**This is open.** It loses nothing, and heals by itself.

**Found by** an independent tester of the operator's tools, on real processes, in three runs.

**How it shows.** A table's first rows come while an application's versions are mixed, so its copies keep it in different ways. Later one store is away for longer than the log lasts. It logs "could not fetch a snapshot: the state is damaged" for each such cell.

| The table is | Attempts | The last takes |
|---|---|---|
| hot at the source, and in segments here | 2 | the whole hot state |
| append-only on one, and numbered on the other | 3 | all of the history again |

No copy was set aside, `status` had no finding, and `verify`, an export and a restore were right.

**Cause.** Neither a state's `Point` nor a segment's name says how its tables are kept. So a store builds on a base of another layout, and only the audit of the result finds out. That audit is why nothing wrong is installed.

**Not built.** The request for a snapshot could carry the layout of its base, and the source would then send it whole at once. That changes the wire, to spare one or two attempts and a false word in the log.

**Test.** `TestASnapshotOfAnotherLayoutIsNotCalledDamaged` shows the first row, and is expected to fail.
