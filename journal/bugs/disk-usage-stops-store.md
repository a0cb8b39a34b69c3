# A failed `statfs` stopped the store

**Found** by reading Pebble 2.1.7. `gate.failed` took every `BackgroundError` for a compaction's. With `GetDiskUsage` failing with EIO,
the first flush ended in "write the state of cell 1: input/output error", and the store exited. The guess had been that only one copy would stand down.

**All that Pebble sends that way:** a compaction; a memtable's flush; the collection of tables' statistics; the validation of ingested tables; and
`calculateDiskAvailableBytes`, at each open, compaction and deletion. The middle three cannot happen with our options.

**Fix.** Pebble's file system turns that one error into `vfs.ErrUnsupported`, on which Pebble keeps its last figure and says nothing. Telling errors apart in
`gate.failed` was the other option, but a bare errno does not say where it came from. `TestADiskThatCannotBeMeasuredCostsNothing` fails without the fix.
