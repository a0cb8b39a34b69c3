# Import took ids that a tool had rewritten

A report had formatted its id column as a number. `import` opened accounts named `1,001` and `20001.0`, exited with 0, and callers got 404 for `1001`. The first file even led the operator there:
its balances had separators too, so the message advised `--thousands`, which then let the whole file pass.

| Option | Why or why not |
|---|---|
| Undo the formatting | `1,001` may have been `001001`, and `1-Mar` either `3-1` or `MARCH1`. An opening cannot be undone, so a guess is worse than a refusal |
| Refuse each id of a suspect form | It also refuses `192.168.100.200`, the sub-account `4010.00` and a person called `nan`. Their way out, `--verbatim-ids`, turns off the search for totals too |
| **Refuse a form unless the file vouches for it** | Chosen. Ids of a like form that no formatter writes (`10.0.0.1`, `4010.01`, `ann`) must be at least as many |

Long numbers that lost their last digits look sound one by one. They are refused when over nine in ten of a file's are what a spreadsheet or a float would leave, at odds of 100 to 1 against chance.

Checking a million rows like `user-7` took 3.5 s, against 2.5 s on 37f6551 (`BenchmarkReadMillionRows`, with the currency column's work). The count of vouching ids stops at a lead of 100,000. Its gain could not be told from the noise of a busy machine (4.1 s before, 4.3 s after).

Dropped leading zeros, a dropped `+` and a change of case leave no trace. A sound file is refused, with its cause, if its ids really are dates, or digits in groups of three.

## The currency column

An empty cell means the default currency, as in the API, although merged cells in a spreadsheet leave such gaps too. So the totals name those accounts apart.
Only ISO codes are given capitals: `Euro` and `KSh` would otherwise become valid currencies of their own.
