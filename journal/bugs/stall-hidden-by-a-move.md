# A move of the sender hid stalled messages

**Found by** an independent tester of the recorded bugs.

**How it showed.** An appkit receiver always failed. From 1.9 to 6.6 s after the sender's cell moved, `status --check` passed.

**Cause.** Each home counted the 5 s of refusals from the start of its own term.

**Fix.** Messages that a home has inherited are stalled at their first refusal. The members show each stall for 4 s after its last report, which covers the gap between the two homes' reports, and a move of the receiver.

**Cost.** The finding clears 4 s later. A receiver that says `Later` just as its sender moves is reported up to 5 s early.

**Left.** Batches that get no answer take 20 s to count, so that no failover does, and a move starts that again. Showing each stall for 30 s would cover it, but would fail `verify` for that long after each cure. The better way is for a new home to report which inherited messages have since been settled, which takes a new field on the wire. `TestAnUnansweredStallIsStillReportedAfterItsSenderMoves` is expected to fail.

**Tests.** `TestAStallIsStillReportedAfterItsSenderMoves`, `TestAStallIsShownOnceWhileItsSenderMoves`.
In the tester's script neither check passed after a move of either cell.
