# The import is told what to expect, and looks for no totals

## The problem

A spreadsheet's total, or a bank's trailer, opens as an account and doubles the money, for good. The import looked for such rows by their labels, their places and their sums.
Four bug files ([sums](bugs/import-takes-sums.md), [by currency](bugs/import-takes-totals-by-currency.md), [after a repeat](bugs/import-total-after-repeat.md), [trailers](bugs/trailers-and-leap-seconds.md)) each added rules, and the manual still ended with a list of what they miss.

No rule can end that list. `u1,100 / u2,200 / u3,300` is three accounts, or two and their total, and the bytes are the same. A file that was cut short at a line's end shows nothing at all.

## Options

| Option | Verdict |
|---|---|
| More rules | Each one also refuses true files. Its way out, `--verbatim-ids`, turned off every other check of ids too |
| Optional figures, with the rules as a default | Keeps all of the code, and the default stays unsafe |
| Ask "3 accounts, 600 in all: go on?" | People say yes, and scripts pass `--yes` |
| **Require the count, and each currency's total** | Chosen. It is the control total of a bank's batch file. Any extra or missing row changes the count |

## What a refusal points at

The difference decides, so a hint can be wrong at no cost. One more pass over the checked rows names up to ten, in this order: a balance that is the surplus (one total), the expected total (beside subtotals or a count), the expected count, a row in a currency that nobody expects, and a zero if only the count differs.
Of equals, those nearest to an end of the file come first. If accounts are missing, it names lines above the header that read as rows, or else the last line.
Subtotals alone match no figure, and only the difference is shown.

At first a currency with no expected total counted as a surplus, and its only account was named as a likely total. A forgotten flag now names no row.

## What went, and what stayed

The search for sums, the list of labels such as `Total`, and the second pass without repeats are deleted. A line above the header is no longer refused by its looks, which had needed that list to let a title pass.
The checks for a balance split at a comma, and for rows inside stray quotes, stay: the figures would refuse those files too, but could not name the line. So do those of [rewritten ids](bugs/rewritten-ids.md), which change no figure.

`--expect-count` is not an integer flag, since those read a trailer's `000120` as octal.

## Measured

`import --dry-run` of 3 million rows, on three shared cores:

| | Before | After |
|---|---|---|
| A sound file, two runs | 6.9 and 7.6 s | 4.4 and 4.4 s |
| With a total whose id is numbered like the others | taken, at twice the money | refused in 4.5 s, with its line |

Of 123 variants of two files, as spreadsheets and people save them, each gave the same accounts and totals or was refused.

## What is left

An operator who copies the figures from `--dry-run` checks nothing. The help and the manual say so; to hide the figures would make a difference impossible to trace.

**Tests:** `TestAFileThatDiffersOpensNothingAndItsLikelyRowsAreNamed`, `TestAFileThatAgreesIsTakenWhateverItsRowsLookLike`, and `TestRegionsThroughImportVerifyAndRestore` on processes.
