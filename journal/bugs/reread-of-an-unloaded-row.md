# The simulator asked more of a second reading than it promises

Found by `TestRealEngine`, whose seed 500000000081 failed in 6 runs of 20.

**How it showed.** An account was removed from a spare's files. The spare became a standby before it had loaded that table, refused an entry, and read the row again. The checker failed the run, as that reading gave no row and no error.

**Cause.** The checker's. `Reread` reads what an audit does, so it cannot see a wrong file of a table that is not loaded. The copy had refused the entry, was a suspect, and failed its audit, as the design has it.

**Fix.** The checker counts that kind among the rows which only an audit shows. It still fails the run unless the audit does show it.
