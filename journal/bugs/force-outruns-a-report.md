# A standing force planned before a store had reported what it held

**Found by** seed 21000000000092 of `TestForces`, once [probes backed off](plans-flood-thin-link.md) and so changed its timing.

**How it showed.** A verified member returned during a force, and a next home copied its log. Both were then paused, before the copy was reported. The force went back to what the operator had accepted, with that store as its standby. That would have set aside twelve entries which it could have kept.

**Cause.** The next plan waited only for the stores that it had chosen by their earlier reports.

**Fix.** It waits a second for every store that is up and has reported the cell, and 5 s for one that has gone silent. A second for all was tried, and the paused store still counted as up. With no bound, one store that takes no records could hold a force up for ever. A later report still makes a plan give way.

**Cost.** Beside a silent store, up to 7 s for each further plan of a force, as the cell is marked stuck after 2.

**Test.** `TestAStandingForceWaitsForALateReportBeforeItsNextPlan`.
