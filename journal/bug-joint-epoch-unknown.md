# A cell that served jointly refused its own epoch as unknown

**Found** by an independent tester's checker, with the members frozen in mid-move. A cell answered with `Cellgate-Epoch: N+2`, and a request stamped with that got `unknown_epoch` and N, for as long as the controller was away.

**Cause.** The gateway sends to a plan, and labels its answers, with the epoch in which it would open. It judged a caller's stamp against the route's epoch alone.

**Fix.** A request with that stamp is forwarded early, like one with none. Labelling the answers with N instead would have made every stamp that was learnt during a failover stale at once.

If the plan fails, N+2 may become the epoch of the next plan's entries, and an inquiry as of the stamp would take another call's result for its own. So an inquiry now goes by the route's epoch when the write was last sent, which is the stamp in every other case.

**Cost.** None. Between a failed plan's seal and the next plan, the stamp can still get `unknown_epoch`, with nothing applied.

**Tests.** A trace in `internal/gateway/route/testdata/stamp`, and `TestAnInquiryAfterAFailedPlanDoesNotCoverTheNextPlan`.
