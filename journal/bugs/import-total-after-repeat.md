# A repeated row hid a file's total

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A file had 200 accounts, one of them twice, and a last row `All accounts` with their true sum. `import` exited with 0, and the money was doubled. Without the repeat it refused the file.

**Cause.** Sums are sought as the rows stream past, and repeats are found afterwards, one cell at a time. So the checks knew only the sum that counts a repeat twice.

| Option | Verdict |
|---|---|
| Compare the first and last rows with the total of the accounts | Reasoned about only. It is a second, poorer copy of the checks: it misses subtotals, and a sum beside a count |
| Find repeats as the rows come | Reasoned about only. All ids would be in memory at once |
| **Run the same checks again without the repeats (kept)** | The temporary file has each cell's rows in order, so a merge gives the file's order back |

**Cost.** Only for a file with repeats: one more pass over the temporary file, and a bit of memory for each line near a repeat.

**Tests.** `TestARepeatedRowHidesNoSum`, four of whose cases fail without the fix, and `TestRowsComeBackInOrderFromManyBatches`. The tester's script passes.
