# A stalled disk hung `verify`, and locked out every other

**Found by** an independent tester of the storage, who made one store's syncs hang a second into a run. It was still running after 100 s, and a second was refused.

**Cause.** The store's auditor waited in a flush while the store went on answering orders, and `verify` gave up only on silence. The store also counted a run as over only once its work had returned.

**Fix.** A watchdog in the store ends its part when one step (a flush, a table, a turn of a worker) takes 30 s, and the run is over from then, whatever the work still waits for. Waits for the next order, and rests, do not count.
The check of a state's files used to poll for a moment with no flush or compaction, which would have fed the watchdog for ever; it now waits on their locks.

Having `verify` watch the controller's opinion of the store was rejected: a hung read of one table stalls no sync, so the controller never sees it. A `--timeout` would have needed a guess at the size of the data.

**Cost.** A store so busy that one step takes 30 s makes the run `partial`. Each abandoned run keeps one goroutine and its views until the disk answers.

**Test.** `TestARunOnAStalledDiskEndsAndMakesWay`.

## Those runs gathered

A reader of this entry noted that a scheduled `verify` would so add views without bound while a read hangs. A store now refuses a run while three have yet to return, and the result is `partial` as before.
`TestRunsOnAStalledDiskDoNotGather` had 20 of 20 runs waiting.
