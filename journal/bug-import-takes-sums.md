# Import opened accounts for sums and for `#NAME?`

An independent tester of the clients found this on ee73f9b. `Total EUR,300` doubled the money, `#NAME?` became an account, and `12,50 kr` opened with 12. Each check knew a list of spellings.

A longer list would miss the next language. Each is now known by its form: a sum by its balance, an error as `#` with capitals or a closing mark, and a unit as a word of up to five letters that is not a month.

| Rule for sums | Outcome |
|---|---|
| Any row that equals the rows above it | Refuses `100, 200, 300, 400`, and two equal balances |
| Only the last row | Misses a total on top, subtotals, and a total with a count beneath it |
| **Two terms at either end of the file, or four anywhere; one if the id has a known word for a sum** | Chosen. Smaller subtotals count once a later sum bears them out |

A row whose id is numbered like its neighbour's is taken for an account. The cost is that `ann,100`, `bob,200`, `cy,300` needs `--verbatim-ids`, since nothing tells `cy` from a label.
A total under an unknown label still passes if it has one term, is not the sum of the rows in the file, or was sorted into their midst.

Tests: `TestARowIsRefusedForWhatItIsWhateverItsLabel`, `TestRowsThatOnlyHappenToAddUpStillImport`.
