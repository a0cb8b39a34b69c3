# A log source that could not read let go of the entries that it had to hand over

**Found** in the simulator, while mending a test that [caught none of its mutants](../weakened-tests.md). It was not tried on processes, where the home must die within a pulse of the standby's fault.

**How it showed.** The spare lacked the last write. The home was lost, and the standby's disk failed every read before it had applied that write. The cell was stuck until the reads worked or it was forced, though the entry had been in memory.

**Cause.** [An unsound copy keeps what it has not applied](standby-fault-at-failover.md#a-log-source-whose-reads-keep-failing) only while it follows nobody. A plan can name it as both the log source and the next standby,
and it then dropped those entries before the next home asked for them. The old test's source was the home, which may drop a write that it has not answered, and so handed over nothing.

| Option | Verdict |
|---|---|
| Keep them while it has a hand-over | It could still lose them as next standby of a plan whose source then dies |
| **Keep them until the cell opens** | Chosen |

**Cost.** A next standby that has only a tail keeps that in memory until the opening, within the cache's limit.

**Tests.** `TestALogSourceThatCannotReadHandsOverFromMemory` now has this case, and fails without the fix and on the mutant `unsound-keeps-entries`. Its old case is `TestALogSourceThatCannotReadAnUnansweredWriteDoesNotHoldItsCell`.
The mutant `preload` needs a restart, and `TestARestartedLogSourceThatCannotReadDoesNotHoldItsCell` catches it.
