# Judging holds, fees, refunds and statuses

The checker needs no search, because each answer carries a version. Holds, their expiry and changes of status make no entry, so they have no such order. Its record and its load loop are also built for
five kinds of request at the least cost, which had to stay so. The workload and its rules were written from the API's contract, before their author read the wallet's new code.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where the new requests go | More fields in the reference record and its parser: every benchmark would pay, and the simulator could share nothing | A package with no clock or socket, at the level of HTTP and JSON. The simulator calls the wallet's own `Parse` and `Render` with it |
| How to order what has no version | A search for a linearization against a model: it is exponential in the requests that a failover leaves open, expiry and arrival are steps that nobody asked for, and its verdict names no rule | Each event has a span of time, and a place among the entries where that is known. A rule is broken only if it is broken wherever they lie |
| How to judge across cells | Sums that can be added in any order: they cannot say whether a payee was frozen while a transfer was on its way | Markets of eight accounts that pay only each other, each judged whole, on one clock |

None of the rejected ones was built. The price of spans is that each rule is tested alone, so two answers that each have an explanation, but not the same one, can pass.
Hence at most 50 requests/s in a market. Accounts are few, and amounts are drawn at a limit, one above it and half of it, so that requests collide.

## Does it catch bugs?

`mutate/wallet.txt` has 29 bugs, each named after the rule that must catch it. The simulator caught all 29 by that rule, 26 of them within the first eight seeds. The slowest were a closed account that takes fees (seed 18),
a limit of 99 holds (19), and a list of holds that goes by the age and not by the rows, so that a hold comes back (43).

Ten of them, with at least one for each promised rule, were also built into a lab's nodes. `load` at 600 requests/s for 12 s and `check` caught all ten by the right rule, with from 4 violations (a capture while frozen; a closing while a transfer is pending) to 326.

## What it found

Nothing in the wallet or the layer. 1,500 seeds passed on the wallet as it first stood, and 1,000 others on bb9551e2. So did the drill `commerce` three times, once through routers, and `random-commerce` once, with 43 faults.

Two faults were the tools' own:

- A market's seed did not repeat. The endpoint draws a random nonce for each `PUT`, and its length changed how many entries fitted an append. The simulator now replaces it.
- Sharing the client's types linked the wallet's client into every application's program, through the lab's import of the load generator. The test of layers caught it.

At 3,000 requests/s, with the lab and the generator on the same three cores, answers took 2 s at the median and the generator dropped a tenth. The check passed, but such a run proves little. The cause was not profiled. That record took 18 MB for 45,000 requests.

Not drawn: the limit on a balance, named tokens, the naming of the default currency, `before` together with `after`, and forces or restores, after which answers may rightly be undone.
