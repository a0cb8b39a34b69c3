# Import checks the whole file first, and does not guess

## The problem

An opening entry can never be changed, so a misread file is permanent. Finding one id with two balances needs the whole
file, and 40 million ids in a Go map take gigabytes.

## Options

Only the last was built and measured.

| option | why not |
|---|---|
| send while reading, and let the stores report repeats | half a bad file is imported |
| read the file twice, keeping a 64-bit hash of each id | 320 MB, a third pass to name the lines, no pipes, and the file can change in between |
| **write checked rows to a temporary file in batches of one cell** | chosen: repeats are found one cell at a time, and those batches are what is sent |

## Measured

On a busy 32-core AMD EPYC, with 40 million rows (869 MB), one run each:

| | time | peak memory |
|---|---|---|
| `cellgate import --dry-run`, first version | 49 s | 53 MiB |
| the same, encoding each row as it arrives | 30 s | 54 MiB |
| sending, to a stand-in gateway that only waits 150 ms | 96 s | 55 MiB |

The first version kept waiting rows as strings, and a profile put a quarter of the time in copying them out of scattered
memory. The sending time is 64 batches in flight over that wait, so it is the importer's floor and says nothing of the stores.

## What is left out must be no account

Six kinds of file imported with exit code 0 and accounts missing or wrong. The tests had only checked the rows that were read. Every
fault was in what was *not* read: lines above the header, text inside quotes, and the other columns.

| option | why not |
|---|---|
| the header on line 1, and no line ends inside quotes | spreadsheets save titles and notes |
| refuse every row of another width | `ann,1,234` under `id,balance,note` has the right width |
| refuse every balance that is followed by three digits | a column of branch codes would never import |
| **one test, "has an id and an amount in their columns", for all that is left out; and a verdict on split balances from the whole file** | chosen |

The verdict from the whole file was later removed. It let `ann,12,50` under `id,balance,note` open with 12, and no better verdict exists: a
file in which every balance has a decimal comma and every note is left out is, but for a name in the header, a file with a column of tiers.
So any number after an unquoted balance is refused, at its line, until `--number-column` names its column. That costs a true column of
numbers one flag, and removes the state that the verdict needed. The tests had missed it because each of their decimal commas came with a short row.

Line ends used to be guessed from the first 64 KiB and mapped by character, which also replaced bytes that were not UTF-8. Now CR,
LF and CRLF are all line ends everywhere, mapped by byte, so there is nothing to guess.

The first version read the lines above the header as lenient CSV. A test that writes 1,000 careless files (header moved, quotes not
escaped, line ends mixed) found 7 in which a stray quote hid such a row, so they are now also read with no regard to quotes.

## Refusals

Three small files were rewritten in 183 ways in which people and spreadsheets save them. None was misread. Of the
ordinary forms, exponents (`1.2E+06`) and an id with spaces around it are refused on purpose: the first has usually lost
digits, and ids are compared byte for byte. `12.00` is refused too, although it is whole, since a column formatted as
money is probably in major units, and every balance would be a hundred times too small.

## What is accepted, what is refused, and the JSON

- A file may have UTF-8, or UTF-16 with a byte order mark; any line ends; commas, semicolons, tabs or `|`; the two columns in any case and order among others; a title of up to 50 lines; notes of several lines; empty or repeated rows; spaces or apostrophes between thousands.
- `import` refuses the balances `1.234`, `1,234`, `12.00`, `1E+15`: write whole minor units, or pass `--thousands`. A comma and a number after an unquoted balance, as in `ann,12,50 kr` or `ann,1,234`. Pass `--number-column NAME` if the next column really holds numbers. An empty or negative balance; an id with two; no accounts; columns that do not line up; a likely account inside a quoted note; an id that is not UTF-8. A currency like `€`, `Euro` or `NULL`. `eur` is read as `EUR`.
- Refused without `--verbatim-ids`: An id like `1.23457E+15`, `#NAME?`, `NULL` or `" ann"`. An id that a tool has rewritten: `1,001`, `20001.0`, `$7`, `50%`, `(1001)`, `1001L`, `1-Mar`, `'007`, `b'ann'`, `zoÃ«`, `****1234`, or long numbers that have all lost their last digits. Ids of a like form vouch for each other, as `4010.01` does for `4010.00`.
- `--json` prints `{"file":{"accounts","total","currencies","repeats","bad_rows","differences","suspects","ignored_columns","ignored_lines"},"import":{"opened","existing","conflicts"},"error"}`. `total` is a string, `currencies` has `{"accounts","total"}` by code, and the bad rows and conflicts are `{"count","list":[{"line","cause"}]}`. `differences` is a list of sentences, and `suspects` one of `{"line","cause"}`.
