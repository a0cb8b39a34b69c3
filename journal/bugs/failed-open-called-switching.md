# `status` did not say why a cell that could not be opened kept switching

**Found by** an independent tester of applications, on real processes.

**How it showed.** An application's `Open` failed on one cell's row. After a move the cell stayed closed, as it must. But `status` said only that it was "waiting for store-b1 and store-c1 to seal", with no remedy, and `events` gave `store_restarted` about once a second. The fourth promise is that a closed cell says why.

**Cause.** The controller already counts the homes that stand down, to choose others. The explanation looked only at the cell's present step, which is always a sound one.

## Options

| Option | |
|---|---|
| Send the error's text to the members | Not tried. It changes the wire, and an application's error may hold users' data |
| A new cause in `events` | Not taken. Causes are in the members' log, a rule of disputes reads this one, and the manual already gives it that meaning |
| **Name the stores that keep standing down, and point to their logs** | Kept. It adds no state |

**Fix.** `blameUnfitHomes`, and a line in the runbook. It costs nothing outside `status`.

**Test.** `TestStatusSaysWhyACellThatNoStoreCanOpenIsClosed` fails without it. On the tester's cluster, `status` now names all three stores. That script still objects to the name `store_restarted`.
