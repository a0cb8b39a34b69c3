# A gateway's fast clock gave a cursor that skipped events

**Found by** a tester, a model. A gateway whose clock was 60 s fast was asked for `now` while two stores restarted. Its cursor never gave 768 of 800 later deposits.

**Cause.** A cell that could not be asked began at the gateway's own time of day, less 10 s. Stores compare that with dates in the cluster's time.

| Option | Verdict |
|---|---|
| Always 503 if a cell cannot be placed | One stuck cell would stop every new reader |
| Give gateways the members' readings | Routers would have to pass on five clocks, for a rare request |
| **A home's answer about `now` has the cluster's time** | Chosen. The earliest is taken, less the time since the request began. With none, the answer is 503 |

The reader is now in a pure package, which cannot read a clock.

**Cost.** The field is sent from version 3. Until then, and whenever no cell answers, `now` gets 503 if a cell is behind.

**Tests:** `TestACellThatIsBehindAtNowBeginsByTheClustersTime`, `TestAHomeGivesTheTimeOfNowFromTheThirdVersion`, and `TestSeeds` in `gateway/follow`.

## Still open

If the cluster's time falls by over 10 s while such a cursor waits for its cell, that cell's next events are dated before the cursor, and are skipped: `TestSinceMissesNothingWhenTheClustersTimeFalls`. Dates that never fall within a cell would not do, since an idle cell's last date is before the cursor too. The cursor would need a mark that the members raise at each fall, and each row of the index would have to keep it.
