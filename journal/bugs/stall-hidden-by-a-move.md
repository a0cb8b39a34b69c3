# A move of the sender hid stalled messages

**Found by** an independent tester of the recorded bugs.

**How it showed.** An appkit receiver always failed. From 1.9 to 6.6 s after the sender's cell moved, `status --check` passed.

**Cause.** Each home counted the 5 s of refusals from the start of its own term.

**First fix.** Messages that a home has inherited are stalled at their first refusal. The members show each stall for 4 s after its last report, which covers the gap between the two homes' reports, and a move of the receiver.

**Cost.** The finding clears 4 s later. A receiver that says `Later` just as its sender moves is reported up to 5 s early.

**Left by that.** Batches that get no answer take 20 s to count, so that no failover does, and a move starts that again. Showing each stall for 30 s would cover it, but would fail `verify` for that long after each cure. The better way is for a new home to report which inherited messages have since been settled, which takes a new field on the wire.

**Tests.** `TestAStallIsStillReportedAfterItsSenderMoves`, `TestAStallIsShownOnceWhileItsSenderMoves`.
In the tester's script neither check passed after a move of either cell.

## The stall is now part of the state

| Option | Verdict |
|---|---|
| Go by the age of the oldest message | Messages have no time, and a Machine's rows are its own. Age would also count an outage, and so raise the finding as that ends |
| Count inherited messages as stalled after two tries | When a site is lost, sender and receiver move together, and two tries often fail |
| **Log the set of stalled receivers, in a row of Cellgate's own** | Built. The next home reads it. A cell leaves the set only when it gets on with a batch, so its own move hides nothing either |

That replaces the rule for inherited messages, and its early reports. The wire is unchanged, and an earlier store only copies the row.

**Cost.** One read in each term, and one entry when a stall begins or ends. The seconds that `status` shows count from the new home's start.

**Tests.** `TestAnUnansweredStallIsStillReportedAfterItsSenderMoves`, `TestAStallOutlastsAMoveOfItsReceiverAndEndsForGoodWithAnAnswer`.
