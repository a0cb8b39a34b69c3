# Timers that kept failing made sound ones late

**Found by** an independent tester of applications.

**How it showed.** A sound timer missed its 2 s by far, for as long as others failed. That took 50,000 whose `Fire` returned an error, or a single one that panicked while callers kept asking for it as `Unfired`.

**Causes.**

1. One cursor passed over the failed timers, and went back to the first of them every 5 s. A sound timer then waited until all had been tried again.
2. A dry run that panicked put the firing off to the next pulse, with preloading switched off. Each caller who had the timer fired opened the machine again, which switched that back on. So every pulse met the panic afresh.

**Fix.** While the failed timers are tried again, a second search goes on from where the first had been. A dry run's panic no longer puts the firing off.
A set of the failed timers would have cured the first too, but with no bound on its memory.

**Cost.** During those retries a pulse may fire twice as many timers. The first pass over a burst still takes its time, whether its timers fail or not.

**Tests.** `TestRetriesOfManyFailingTimersHoldUpNoOther` and `TestAskingForATimerWhoseDryRunPanicsHoldsUpNoOther`. On processes, sound timers were then at most 0.3 s late in both of the tester's cases.

## Still open

Another independent tester found that each new home makes that first pass again, since both searches are only in memory. Beside 50,000 failing timers, one that was set after a move was 4 to 25 s late (`TestManyFailingTimersHoldUpNoOtherAfterAMove`).

A new home could start the second search at the age that it took up. But it cannot know that all before that were tried, so one failing timer would let sound ones fire out of order, which is worse than late. To save the search's place in the cell's clock would keep the order. That changes a row which earlier releases decode strictly, and was not built.
