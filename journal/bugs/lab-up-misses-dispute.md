# `lab up` waited three minutes on a dispute that it should have named

**How it showed.** `TestADisputeBetweenProvisionalCopiesEndsWhenOneIsDiscarded` failed now and then: `lab up` timed out on a probe's `cell_unavailable`.

**Cause.** No record holds a dispute. After a restart the cell opens, and its pair then find again that they differ. In between, the status shows every cell as open.
If `lab up` looked just then, it went on to its probes, and never looked at the status again.

A watcher saw that gap in 5 of 13 restarts on two otherwise idle cores, for 240 ms at most, and in none of 6 on busy ones, where other cells opened later.
`lab up` itself fell into none of those gaps, so the timeout was not reproduced. But it probes only after a status has passed.

**Fix.** It watches the status while it probes, which also shows a store that exits meanwhile. Waiting for the status to stay good for some time was rejected: that slows every start, and any length can be too short.

**Test.** `TestADisputeThatShowsDuringTheProbesEndsThem`.
