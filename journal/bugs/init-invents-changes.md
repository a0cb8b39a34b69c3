# `init` reported a change of data folder that it did not make

**Found by** an independent tester of the operator's tools. 7952cbfe does not have it: it came with the rule that an absolute `data_dir` stays absolute.

**How it showed.** With `data_dir: ../data`, each later `init` said "change the count, ports or data folder" of every member and store, and wrote the same file. That line is the warning of a moved folder, so it must not cry wolf.

**Cause.** A path that leads out of the cluster's folder is written as an absolute one. The new layout still called it relative, so it differed from the one that was read back.

**Fix.** The layout and the file's writer ask the same question, `hasInFolder`. To write such a path as a relative one was not tried: on a node that keeps `cluster.yaml` elsewhere, the next `init` would move its data folder.
The manual said only that a relative path starts at `cluster.yaml`, and now says when it moves with that file. It costs nothing.

**Test.** `TestTheSameSitesAgainChangeNothingWhereverTheDataIs`, which fails without the fix. The tester's script passes.
