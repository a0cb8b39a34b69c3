# With regions, an appkit application's Admin endpoints took the callers' token

**Found by** an independent tester of applications, on real processes.

**How it showed.** A program set `Admin` and an `Audit` on the App from `appkit.New`. In a cluster with regions the callers' token minted 1,000,000, and `verify` left the audit out.

**Cause.** `WithRegions` was given only the regions, so appkit made a new App from its operations. The wallet did the same.

| Option | Verdict |
|---|---|
| `In` takes only `Open` and each `Parse` from the new App | Not built. It would still drop a check that a program wraps around a `Parse`. |
| Refuse to start if the two differ | Not built. Functions cannot be compared. |
| **`WithRegions` is given the App, and adapts it** | Chosen. appkit wraps the program's functions, and passes the regions on their arguments. |

The wallet keeps a program's endpoints and their rights, but replaces its own three kinds of function, which spares its requests a wrapper.
An independent tester of that fix showed the harm: a program that barred some accounts in the deposit's `Parse` took their deposits, and its `Audit` never ran. The wallet now refuses to start such a program with regions, and says how to write it.
We did not pass the regions on the arguments here: a program that wraps those too would send money to the wrong cells, with no word.

**Cost.** A program with a `WithRegions` of its own does not compile until that takes the App. With regions, an appkit request makes one more allocation.

**Tests.** `TestRegionsKeepWhatAProgramHasSetOnItsApp`, `TestRegionsKeepTheEndpointsThatAProgramHasChosen` and `TestRegionsDropNoCheckThatAProgramHasAdded`.

## Still open

The same tester read that appkit finds the regions by the type of its argument. A wrapper that passes on a `Request` of its own loses them, and the call goes to the wrong cell, which refuses it. Before the fix, that wrapper was dropped instead. By reading, a wrapped `kv.Reader` in `Open` loses them too.
No fix was tried. `TestRegionsOutlastAParseThatWrapsItsRequest` is expected to fail.

Of an `Audit`, the wallet compares only `Summarize` and `Reconcile`. It still replaces a program's own `Checkpoint` or `SummarizeSince` with no word.
