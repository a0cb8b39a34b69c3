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

## Refusals

Two small files were rewritten in 126 ways in which people and spreadsheets save them. None was misread. Of the
ordinary forms, exponents (`1.2E+06`) and an id with spaces around it are refused on purpose: the first has usually lost
digits, and ids are compared byte for byte. `12.00` is refused too, although it is whole, since a column formatted as
money is probably in major units, and every balance would be a hundred times too small.
