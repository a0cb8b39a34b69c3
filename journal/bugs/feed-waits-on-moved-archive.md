# A feed waited in silence after its archive had moved

**Found by** an independent tester, as a lead.

**Cause.** The old place stays a sound archive that gains no cut, and the steps for a move did not mention feeds.

**Fix.** They do now, and a feed says once that no cut has come for 30 s. It does not exit: the same place shows a backup that is only stale, and no row is lost by waiting.

**Test:** `TestFeedSaysOnceThatItsArchiveGainsNoCut`.
