# A wrong state that is not yet swept is archived

**Open.** Found by following [the sweep's](bug-wrong-state-is-read.md) gaps into the backup, and shown on real processes by `TestAWrongStateThatIsNotYetSweptIsNotArchived`, which is expected to fail.
One bit of an old ledger entry's amount is changed in the home's state, under good checksums. The backup starts before the sweep gets there. `backup status` exits with 0, and the entry that is exported from the archive has the wrong amount.
A restore reads the same snapshot.

**Cause.** A home uploads a snapshot from its own state. Reads and messages wait for the standby's check of what was never swept, and a snapshot does not. Nothing replaces it when the sweep later outvotes the home.

| Option | Verdict |
|---|---|
| Take no snapshot before the home's first sweep has ended | The simplest. But a cell with no snapshot holds back every cut, and a sweep covers only 20,000 keys a second for each worker. A standby of ee73f9b answers no sweep at all. It also misses a value that went wrong since |
| Spoil a cell's snapshots when their store is outvoted | The members already replace spoilt ones. They would have to learn which store took each, and the cuts until then stay wrong |
| The standby hashes its own state at the snapshot's entry, and the snapshot counts only if that agrees | Covers both kinds of wrong value. It needs a new message, a view at a chosen entry, and a second scan of each state |

These were weighed by argument, and none has been built. The last is the one to try.
