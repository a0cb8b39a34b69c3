# The steps after a restore left a returned capture's hold open

**Found by** an independent tester of the backups.

**How it showed.** An acknowledged withdrawal waited a week for money that was held.

**Cause.** Step 3 cancelled a returned transfer's key, as if it had had no effect, but it had ended its hold.

**Fix.** Step 3 also releases the hold of a returned capture.

**Cost.** None.

**Tests.** `TestTheHoldOfAReturnedCaptureIsReleasedAfterARestore`, and the [random trades](paid-transfer-now-returned.md).

## Why the product cannot do it

The capture came after the cut, so the restored cluster has never seen it, and a cancel names only a key. The same cut and the same cancel also come from a caller whose capture never arrived, and who will capture under a new key. That hold must stand.
A capture that is itself sent again ends its hold, even if it is returned (`TestACaptureThatIsSentAgainAfterARestoreIsReturnedAtOnceAndLeavesNoHold`). So the fault was the manual's alone, and nothing is left of it. The tester's script passes.
