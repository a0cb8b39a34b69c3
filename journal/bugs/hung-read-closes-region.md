# One hung read closed whole regions

**Found by** an independent tester of the disks.

**How it showed.** Five sites, with regions of three, had lost one. A read of one segment then hung on one store. From 10 s on, 84 cells took no write until it was let go, though that store had been committing them all.

**Cause.** The age of a single read [counts as the store's stall](hung-file-blocks-other-reads.md). At 8 s such a store was taken for stopped, if two other sites of the cluster were fit. That is a sure fault, which seals its cells whether or not they have a plan, and the store was then no candidate for one.
The same closed a cell with no region, if its home had the only complete copy.

| Option | Outcome |
|---|---|
| Count only the sites of the cell's region | Rejected: it leaves the second case |
| Seal no cell of a stalled store until there is a plan | Rejected: if the other store then restarts, the stalled one is still no candidate |
| **Beats say how much of the stall is only reads** | Built |

**Fix.** A store whose reads alone have stopped stays up. Its cells leave for any pair that has not failed, even one with slow disks, and it is put in a pair only as a last resort.

**Cost.** One more byte in a beat. Members of 7952cbfe judge as before.

**Tests.** `TestAHungReadClosesNoCellThatHasNowhereToGo` fails without the fix. `TestACellLeavesAHungReadEvenForSlowDisks` keeps what the old rule gave.

## `status` still called those cells closed

A reader of the fix saw that `Halted` counted the read too. The simulator showed that `PairBroken` and the store's health did as well. None of the three now closes a cell over reads alone. The store is still shown as stalled.
`TestAHungReadClosesNoCellThatHasNowhereToGo` fails without that.
