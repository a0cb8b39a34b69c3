# A restore took an older cut when the pointer and the newest manifests were lost

**Found by** one independent tester from the code, and shown by another.

**How it showed.** After `backup stop`, `announced` and the last 20 manifests were removed. `restore` exited with 0, and a balance of 22 was 5.

**Cause.** An archive with no pointer was taken for one of a release that wrote none. Up to 30 cuts of log past the last manifest are normal there.

**Options.** To refuse whenever the pointer is missing would refuse the archives of ee73f9b and 37f6551. We first took a manifest's link as the sign of a later release, and the tests of released archives failed: 37f6551 links manifests too.

**Fix.** The pointer to the retention came with the same release. If that is there, the other is not, and the log goes on, `restore` and `export` refuse, and give the `--at` that takes the older cut.

**Cost.** If only the pointer is lost, a restore may need that `--at`. An archive that has lost both pointers and its newest manifests still cannot be told from one of 37f6551.

**Tests.** `TestTheLossOfThePointerWithTheNewestManifestIsNotPassedOver`.
