# A restarted standby that was far ahead, and could not read, held its cell

**Found by** a developer, as the remainder of [an earlier fix](standby-fault-at-failover.md#a-log-source-whose-reads-keep-failing).

**How it showed.** In the simulator a standby's answers are lost while it takes 1,500 writes. Both of the pair restart, and the standby's reads then fail. Its log is the later one, and so the only log source. The cell stayed closed, and only a force would have opened it.

**Cause.** A starting copy kept its last 1,024 entries in memory, a number taken from the reference load. Nothing held a standby's lead to that.

| Option | Outcome |
|---|---|
| Go on from the home, whose disk is whole | Rejected: nobody can tell that from an old disk |
| Hold a home to 1,024 entries in flight | Rejected: over a 70 ms round trip that caps a cell at 14,600 writes a second |
| **Keep as much as a home can have in flight** | Chosen |

**Fix.** A home writes an entry only after its standby has, and admits none beyond 10 MiB that are not applied. So a whole disk is never further behind than that, and a copy's cache holds 12 MiB. A standby, and any copy that a closed cell's record names, now fills its cache at the start. Others keep 2 MiB, which only a partner on an old disk can need.

**Cost.** After a crash, a copy reads its unflushed log from the page cache sooner, and holds up to 12 MiB of it until the cell is paired again. That was not measured. Nothing changes on a request's path.

**What still needs a force** is two bad disks in one pair: one that cannot read, and one that has gone back by more than that.

**Test.** `TestARestartedLogSourceThatIsFarAheadAndCannotReadDoesNotHoldItsCell`.
