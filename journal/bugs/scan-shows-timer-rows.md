# A scan from the empty key showed Cellgate's own rows

**Found by** an independent tester of applications.

**How it showed.** A query that listed its whole cell was given the rows of the timers and their clock. So was an audit.

**Cause.** `Get` hid the keys beneath `kv.FirstKeyByte`, and `Scan` did not.

**Fix.** An application's scan begins at `kv.FirstKeyByte` at the lowest, unless it begins among the timers, as that of `ScanTimers` does.

**Cost.** One comparison for each scan.

**Tests.** `TestAScanFromTheStartShowsOnlyTheApplicationsRows`, `TestAnAuditSeesTimersOnlyIfItAsks`.
