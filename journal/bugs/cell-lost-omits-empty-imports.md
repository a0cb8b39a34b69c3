# `cell lost` called a short list whole

**Found by** an independent tester of the wallet, on 7952cbfe.

**How it showed.** A force lost an import of three accounts, two with a balance of 0. `cell lost` listed one write, and exited with 0.

**Cause.** An entry counted as unlisted only if it had no row at all. An import is one entry, so one opening vouched for all. So did the end of a hold for the decline that met it.

| Option | Verdict |
|---|---|
| Count each entry that changes any key without a row | Every payment does, so no list would be whole |
| Give an empty account a row in `activity` | That table is append-only, and the row would vanish at the first deposit |
| Compare the ids with those in the application's other tables | Needs no new field, and misses the decline |
| **Let the table name such writes, in `Omits`** | Chosen. The command exits with 4, as it does for a plain opening |

**Cost.** None for callers. Lists that a store has already set aside stay as they are.

**Found beside it,** from another tester's lead: a table without a `Prefix` was given the timers' keys by `export`, and the cell's own by `cell lost`. An application with one kind of key would show them as rows, or fail.

**Tests:** `TestOneRowDoesNotVouchForAWholeImport`, `TestActivityOwnsUpToTheWritesThatItOmits` and `TestATableWithoutAPrefixIsGivenNoTimers`.
