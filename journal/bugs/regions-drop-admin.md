# With regions, an appkit application's Admin endpoints took the callers' token

**Found by** an independent tester of applications, on real processes.

**How it showed.** A program set `Admin` and an `Audit` on the App from `appkit.New`. In a cluster with regions the callers' token minted 1,000,000, and `verify` left the audit out.

**Cause.** `WithRegions` was given only the regions, so appkit made a new App from its operations. The wallet did the same.

| Option | Verdict |
|---|---|
| `In` takes only `Open` and each `Parse` from the new App | Not built. It would still drop a check that a program wraps around a `Parse`. |
| Refuse to start if the two differ | Not built. Functions cannot be compared. |
| **`WithRegions` is given the App, and adapts it** | Chosen at first, and [since replaced](#one-way-for-both). appkit wraps the program's functions, and passes the regions on their arguments. |

The wallet keeps a program's endpoints and their rights, but replaces its own three kinds of function, which spares its requests a wrapper.
An independent tester of that fix showed the harm: a program that barred some accounts in the deposit's `Parse` took their deposits, and its `Audit` never ran. The wallet now refuses to start such a program with regions, and says how to write it.
We did not pass the regions on the arguments here: a program that wraps those too would send money to the wrong cells, with no word.

**Cost.** A program with a `WithRegions` of its own does not compile until that takes the App. With regions, an appkit request makes one more allocation.

**Tests.** `TestRegionsKeepWhatAProgramHasSetOnItsApp`, `TestRegionsKeepTheEndpointsThatAProgramHasChosen` and `TestRegionsDropNoCheckThatAProgramHasAdded`.

## One way for both

That fix left four faults. Three were found by reading, and the last by another independent tester, on processes.

- appkit found the regions by the type of its argument, so a wrapper of a `Request` or a `kv.Reader` lost them, and the wrong cell refused the call.
- The wallet silently replaced a program's `Checkpoint` or `SummarizeSince`.
- The new signature broke programs of 7952cbfe that set `WithRegions`.
- The wallet found its endpoints by name, so one that was listed under another went to the wrong cell: 504 for ever.

**Cause.** Each package adapted the App by itself, and had to guess which functions were still its own.

| Option | Verdict |
|---|---|
| A method `Regions` on `Request` | Not built. A program's tests implement that interface, as the cards example's do. |
| A reserved name for `Request.Path` or `Header` | Not built. A wrapper exists to rewrite those, and each request would decode the table. |
| A new field in place of appkit's and the wallet's `WithRegions` | Not built. A program of 7952cbfe may call or clear that function. |
| **`Parse` names its id in the `Command`, and the other functions `Get` a reserved key** | Chosen. `App.In` wraps whatever the App has by then, and answers both. Neither package has code for it any more. |

An import's accounts must share a cell, which its id cannot say, so `Command.Check` has that rule.
At first `In` called it, also without regions. A tester then showed that a program which begins with `In(nil)` had sound imports refused, since the inner wrapper checked them for no regions. So the gateway calls it, and `In(nil)` changes nothing, as in 7952cbfe.
The fear of money sent to the wrong cells is met in `In`: it refuses a machine whose `Open` has not read the regions.
`WithRegions` has its released signature again. `In` tells the one that `Regional` sets from a program's own by its code, the only way that Go has.

**Cost.** With regions, one more call for each request and a second hash of its id, in place of appkit's allocation. One more `Get` in each opening and audit.
A `WithRegions` of a program's own must still return all that the program has set.

**Tests.** `TestRegionsOutlastAParseThatWrapsItsRequest`, which was expected to fail, now wraps the state too. `TestRegionsDropNoCheckThatAProgramHasAdded` wanted a refusal to start, and now wants all six of a program's functions to run, with the right cells.
New are `TestRegionsReachAnEndpointUnderAnotherName`, `TestAnImportsAccountsShareACellByTheClustersRegions`, `TestAMachineThatKnowsNothingOfTheRegionsIsRefused` and `TestAProgramsOwnWithRegionsIsObeyed`.
