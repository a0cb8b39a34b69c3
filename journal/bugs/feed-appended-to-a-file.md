# A feed that was appended to a file tore rows, and lost them at a rotation

**Found by** testers, who were models. `export --follow FILE >> out` was killed inside a write and run again, which joined the next row to the torn one (3 of 3 runs, within 47 kills). With the file's folder rotated, the feed wrote on to the old file, and those rows went with it.

**Cause.** When [the folder](../feed-folder.md) came, the code that watched an output file was removed, but a file was still accepted. The shell opens it, so the feed neither owns its end nor knows its name.

| Option | Verdict |
|---|---|
| Begin with a newline if the file lacks one | Leaves half a row, which in CSV can read as a whole one, and does nothing for a rotation |
| Bring the watching back | It took [three fixes](feed-writes-to-removed-file.md), and still missed `copytruncate` |
| **Refuse a regular file, and name `--into`** | Chosen. It is refused before the cursor is touched, and the folder goes on from that cursor |

**Cost.** A feed with `>>` exits with 2 until it is given `--into`. The sync of the output is gone, with its test. A pipe's reader still answers for what it does with the rows.

**Test:** `TestAFeedRefusesToPrintToAFile`.
