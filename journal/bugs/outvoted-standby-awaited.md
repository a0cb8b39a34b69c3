# A cell waited for a standby that had been outvoted

**Found** by an independent tester of disputes. A wrong standby died while its spare was away. The spare returned and sided with the home, and 26 cells stayed closed until the standby was back.

**Cause.** [A copy reports a dispute](dispute-forgotten.md) until a later pair is promoted, and the controller then allows only the same pair. The vote was in the home's memory, and ended with its term.

**Fix.** A home that is upheld forgets the suspect key, on disk, and a copy with none reports no dispute. It keeps the refused position, so it still drops that entry as log source.
Forgetting the position too would have let the entry commit unchecked after a restart, and a flag of its own would have changed the file for nothing.

A home also forgot the key as it opened, even if an early write had just begun a dispute. It now keeps it.

**Cost.** One more sync when a home is upheld. **Test.** `TestACellDoesNotWaitForAnOutvotedStandby`.
