# `resend` accepted the empty file that a failed export had left

**Found by** a tester, a model, who restored an encrypted archive by the manual. Its `export in-flight … > in-flight.jsonl` lacked `--archive-key`, as did the command that `restore` prints. The export failed, and `resend` ran without the transfers that were in flight.

**Cause.** An empty file was taken to say that nothing was in flight. A shell makes one before the command runs.

| Option | Verdict |
|---|---|
| A last line that marks a finished export | It would be no row, and break other readers of JSON Lines |
| A failing export writes a line that `resend` refuses | Misses a wrong flag, a missing program and a kill |
| **Refuse an empty file** | Chosen. It also catches a caller's log that failed to copy |

`restore` now prints the export's `--from` and `--archive-key`. The manual names the flag, and joins the two commands with `&&`, which covers an export that fails after some rows.

**Cost.** With nothing in flight, the operator must leave the file out. `restore` says when that is so.

**Tests:** `TestAnEmptyFileIsRefused` and `TestARestoreNamesTheKeyThatItsExportNeeds`.
