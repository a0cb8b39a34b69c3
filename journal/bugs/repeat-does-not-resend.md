# A repeat of a transfer that has just fallen into doubt sends nothing

**Found by** an independent tester of the fixes for restores.

**How it showed.** A transfer was repeated as its restored cell opened, and then fell into doubt. A second repeat, 3 s later, got `pending` and sent nothing, 72 times of 72. With 12 s between them, all completed. The answer is true, and `verify` goes on showing the doubt, so the manual's step 4 still ends it.

**Cause.** A home gives an equal write the result that it remembers, for 5 to 10 s, and does not run it. That assumes that a repeat has no effect.

| Option | Verdict |
|---|---|
| Remember only writes that changed something | A caller who had been retrying for 10 s would need an entry for each try, which is what kept storms going |
| The wallet marks such a result as not final, so that the gateway asks again | Older gateways could not read the mark |
| Forget a result when a row that it read changes | The home would look up every change of every entry, in a storm above all |
| **The machine says when repeats must run** | Built. The others were only argued |

**Fix.** After each `Settle` the home asks a `cellgate.RepeatAware` machine whether a repeat may now have an effect, and if so forgets the cell's results. The wallet says yes when it has put a transfer in doubt.
A cancel also ends a doubt, but its result is never shared. No other repeat in the wallet or appkit has an effect.

**Cost.** One call for each acknowledgement. After a new doubt, the next repeat of each write in that cell takes an entry.

**Tests.** `TestARepeatResendsATransferThatHasJustFallenIntoDoubt` for the home, and `TestRepeatsMustRunOnlyWhenATransferFallsIntoDoubt` for the wallet. The first used to bring the doubt by a write. It now does so by an acknowledgement, as the wallet does.
On processes, of the transfers whose first repeat came before their doubt, 3 of 3 stayed `pending` without the fix, and 6 of 6 completed with it.
