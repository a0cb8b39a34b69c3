# A dry run migrated a folder

**Found by** an independent tester of the disks. `cell discard --dry-run` rewrote 1,232 files of an earlier release, with no schema.

**Cause.** It opened a whole engine. `cell accept --dry-run` also removed leftovers.

**Fix.** Both only list and read. A real discard opens the log and renames one marker, and opens no other state.

**Test.** `TestADryRunChangesNoByteAndADiscardOnlyItsCopy`. The script passes.
