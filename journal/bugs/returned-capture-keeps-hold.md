# The steps after a restore left a returned capture's hold open

**Found by** an independent tester of the backups.

**How it showed.** An acknowledged withdrawal waited a week for money that was held.

**Cause.** Step 3 cancelled a returned transfer's key, as if it had had no effect, but it had ended its hold.

**Fix.** Step 3 also releases the hold of a returned capture.

**Cost.** None.

**Tests.** `TestTheHoldOfAReturnedCaptureIsReleasedAfterARestore`, and the [random trades](paid-transfer-now-returned.md).
