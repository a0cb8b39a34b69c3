# After a partial restore, every substitute's fee was listed as `lost`

**Found by** a tester (a model), on real processes. A retry was declined before `resend` ran, so that paid under a key of its own. Every balance was right, but each run exited with 1.

**Cause.** Fees that look alike are compared with the number of such lines in the files. A substitute has no line, so even no fee at all was "as many as the lines".

**Fix.** A substitute counts as one request, since no other has its key. That costs nothing, and lets its torn fee be mended after a further restore.

**Test.** `TestTheFeeOfAResentSubstituteIsNotListedAsLost`.
