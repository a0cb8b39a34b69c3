# The log's files used up a store's open files

**Found by** an independent tester of the disks. With `--log-mib 1` and a limit of 3,500 files, which the store accepts, a refilling store exited with "too many open files", and once a sound one followed.

**Cause.** Every segment of the log stayed open, 128 files were set aside for them, and nothing bounded their number. A copy that is being refilled can trim nothing.

**Options.** Larger segments would only put it off. The pool that serves the states' segments has no read that refuses to wait, which the log needs.

**Fix.** A segment that begins while the log's share is in use does not stay open. Each read opens it afresh. That is decided once for each segment, so no reader ever shares a file that may be closed.

**Result.** In the tester's script no store exits, with up to 4,057 segments in one log.

**Cost.** Two more system calls for each read of such a segment, which a log has only at about twice its limit.

**Test.** `TestOpenFilesDoNotGrowWithTheLog`.

## Snapshots did the same

In that run the refilling store still had up to 3,080 files open. A small snapshot keeps all its files open until one last sync, and 64 arrive at once.
Together they now keep half as many as the cache of tables and segments, and sync any others at once. The same store then had at most 1,226 open, looked at every 5 s. That slows a refill only where files are short. `TestOpenFilesDoNotGrowWithTheSnapshotsOnTheirWay` covers it.
