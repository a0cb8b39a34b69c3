# An import opened totals by currency as accounts

**Found by** an independent tester of the wallet.

**How it showed.** A file of 200 accounts, with a total for each of two currencies, opened 202 and doubled the money.

**Cause.** Every tally added balances whatever their currency.

**Fix.** The same checks also run on each currency's rows, as if those were a file. A total whose own currency cell is empty is still compared only with all rows, and with the default currency's.

**Cost.** A currency's few accounts may add up by chance, and then need `--verbatim-ids`.

**Tests.** `TestATotalOfEachCurrencyIsRefused`.

## Totals with an empty currency

An independent tester of this fix left the totals' currency empty, and the money doubled again. A row was compared only with those of its own currency, and with all.

A row with no currency is now held against each currency's sum if it stands at either end of the file, or just beneath that currency's rows. A currency's first and last rows are also held against its rows together with those that have none. `TestATotalIsRefusedWhereCurrenciesAreLeftEmpty` shows it.
