# The storms' check found debits with no credit

A reader of the tests noted that its wait was then raised from 2 s to 30, and that nobody had shown those transfers to land. It was no bug of the product.

The case was run again in a lab with five stores on one core, beside busy loops: 14 s of transfers, with a fivefold surge and a retry storm that lasted to the end.
`check` then read every ledger, and demanded one credit or return for each debit.

| Program | Busy loops | Pending as the load ended | None was left after | Transfers checked | Without an ending |
|---|---|---|---|---|---|
| 37f6551 | 3 | 3,040 to 6,361 | 1.2, 1.8, 1.7 s | 234,502 | 0 |
| After b54f85d9 | 3 | 4,461 to 11,260 | 1.2, 1.6, 0.9 s | 322,879 | 0 |
| After b54f85d9 | 10 | 1,949 to 4,200 | **3.5, 2.1,** 2.0 s | 114,336 | 0 |

The times are those of the first reading of zero. In the longest run, 8 transfers were still pending at 2.4 s. `verify` found each lab sound, with nothing in transit.

So 2 s was too short: a store under pressure may by design hold a credit back for 2.5 s. The 30 s are only a bound. The check waits until the stores report none pending, and is then as strict as before.
The ledgers of the six original runs were not read again.
