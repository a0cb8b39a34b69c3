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

## What a tester of the fix found

Any short word was too wide for a unit: Dutch postcodes, `30 days` and `5GB` were refused. A unit is now a currency's code or symbol from CLDR, a credit or debit mark, or a word that is not ASCII.
Seven of 200 files of round balances were refused for a subtotal by chance; ids that are both addresses now count as alike, and other ids can still meet that refusal.
A total still passed if a count of the rows stood beside it. That pair is now known at either end, and a row that names a sum is compared with all that do not, wherever it stands.

## Totals that no longer add up

An independent tester of the clients followed the command's advice. It named only a negative row. Once that was removed, `Total EUR` was no longer the sum, and opened. Subtotals above their groups opened too.

- Bad rows now count towards sums, so the first run names the total, whatever its label (`TestASumIsNamedAlongWithTheRowsThatAreBad`).
- Rows that name a sum need not add up. They are refused if they name only a currency, count the others, or together hold over half as much as those.
- A file that wholly divides into two or more groups, each beneath its sum, is refused whatever the labels.

Refusing every first or last id with such a word would refuse `Total Energies` in a sorted list. Comparing each with only the rows beside it would, by chance, in any large file with a few people named Sum.
The cost is that a firm of such a name, with a third of a file's money, needs `--verbatim-ids`. A total under an unknown label still passes if the file was edited before the first run.

## Counts, and what cannot be told

An independent reader got a footer `Rows,1200` and the id `NaN` through. A last balance that counts four or more other rows is now refused, as is `NaN`.
A tester of that fix doubled the money with a count **and then** a sum, since only the other order was known at a file's end. Both are now, and four more marks of a missing value. `nan` and `None` pass, as they may be names.

Three other files passed, and must: `ann,100 / Zbroj,100`, a two-term sum under an unknown label in the middle, and an average. Each has the very form of a file in `TestRowsThatOnlyHappenToAddUpStillImport`,
or of any file of equal balances, so only a list of words could tell them apart.

So must `ann,12,50 dollars` under `id,balance,note`, which opens with 12. It has as many fields as its header, and the form of `bob,6,30 days`. Only a list of every language's words for money could refuse it.

## Sums and counts at both ends

An independent tester of the clients doubled and tripled the money with two such rows, such as a sum first and a count last. Each row was compared with all the others, so one hid the other. Eight of 21 layouts could pass.

More layouts in the list would miss the next. The rule in `frame.go` sets up to two rows aside at each end, in every way, and reads the rest as accounts, alone or with subtotals. It refuses if all that was set aside is their sum or their count.
Running the older checks on each trimmed file was not built: an ordinary file would get nine chances to add up, with nothing to bear that out.

None of the tester's 1,426 reports now passes. **Cost.** Of 1,200 random files of 3 to 16 accounts, a third each with round, tiny and ordinary balances, 39 need `--verbatim-ids` where 35 did, and none of the ordinary ones.
A dry run of a million rows takes 0.89 s of CPU, from 0.75 s. A count that stands alone above the accounts still passes.

Test: `TestSumsAndCountsAtBothEndsDoNotHideEachOther`, in which 59 of 75 layouts failed.
