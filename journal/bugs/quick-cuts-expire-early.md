# Cuts of b12e7723 can expire early after an upgrade

**Found by** an independent tester, who counted an old leader's cuts on real processes. It is open.

**How it shows.** While sites were evacuated and restored, b12e7723 made 91 cuts in 49 s. Its limit is four a second. Expiry now [takes each number for a second](../backup-expiry.md), so it finds older cuts that much too old.
The grace of an hour covers 3,600 such cuts: 70 minutes of moves at the measured rate, and 20 at the limit. Beyond that, as many seconds go from the far end of the retention. It ends one retention after the upgrade.

**Why it is open.** Nothing in a manifest says which release numbered it. Asking the wall clock too would cure it, but for all cuts that lets a wrong clock stop expiry in silence. It would take a record of the first cut that a new leader made.

**Test:** `TestCutsThatB12e7723NumberedQuicklyStayForTheRetention`, expected to fail.
