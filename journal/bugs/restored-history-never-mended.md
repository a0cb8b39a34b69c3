# Restored history was never repaired once its archive had gone

**Found by** a tester, which was a model, on 068a7675. One lost object gave 503 for good, with no finding, though the running backup had it.

**Cause.** An inherited volume asked its origin for ever. A removed archive does not answer, so the loss passed for an outage, and only a loss was taken to the backup. Nor did a read suspect such a volume.

**Fix.** Once the places have a volume, reads leave its origin out. An audit tries every source, whatever the places said. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestAnInheritedVolumeOutlivesItsOrigin`.
