# `init` made an absolute `data_dir` relative

**Found by** an independent tester of the operator's tools.

**How it showed.** With `data_dir: /srv/cellgate/data` and `--out /srv/cellgate`, `cluster.yaml` said `data/a-store-1`. Nodes that had the file in another folder kept their data beside it, off the operator's volume, with no finding.

**Cause.** Paths were made absolute on reading, and any that lay inside `init`'s folder was made relative on writing. How the operator had written it was forgotten.

**Options.** Existing nodes could have kept their relative paths, but an operator could then never correct them.

**Fix.** A node remembers that its path was absolute, and the file keeps it so.

**Cost.** The next `init` of such a cluster changes its nodes' folders. They report that as `reload_failed` and run on, and the changelog has the step.

**Tests.** `TestOnlyARelativeDataFolderMovesWithTheFile`.
