# A new keeper began its patience again

**Found by** `TestANewProcessRestoresWhatAFinishedCheckHasPassed`, which failed now and then on a damaged label once the backup had a keeper.

**Cause.** An object that cannot be read counts as damage only after 20 s, and that time was kept with the keeper's tenure. A damaged label also stops the keeper's writes, so the leader sometimes names another, whose 20 s began afresh. The status showed the failure all along, but called it damage late.

**Fix.** The keeper's gossip names what it cannot read, and for how long. The next keeper goes on from there, and clears it if its own read works.
A loop of that fault failed three times in eight runs of 45 s before, and never in twelve of 75 s afterwards.

**Test.** `TestANewKeeperGoesOnCountingARefusal`.
