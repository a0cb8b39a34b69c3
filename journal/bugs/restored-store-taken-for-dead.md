# A leader took a restored store for dead

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** A removed store came back by `--restore-store`, and one member missed that file. When the leader's site was lost, that member led, and left 26 cells stuck. `status` advised a force while their home was running.

**Cause.** A leader told a store that was too new for its file from a removed one by the id. A restored store keeps its old id.

**Fix.** If records name a store that the leader has as removed, and any member or store has a later file, the leader counts as lacking it, and yields. A retired store is added again only once its file has reached three members, as a new one is. Giving a restored store a new id was rejected, since its folder and the records carry the old.

**Cost.** None that was measured. **Test.** `TestALeaderThatMissedAStoresRestorationDoesNotTakeItForDead`.
