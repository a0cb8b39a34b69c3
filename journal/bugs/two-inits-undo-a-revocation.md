# Of two runs of `init` at once, the later undid the earlier

**Found by** an independent tester of the operator's tools, as a lead from reading.

**How it showed.** In a test, one run revoked a store while another renewed the certificates. Both succeeded, with one revision number, and the file no longer had the revocation.

**Cause.** A run reads the folder, asks the members for up to some seconds, and then writes. Nothing looked whether the folder had changed meanwhile.

**Options.** A lock from the start would need the folder to exist, and `--dry-run` must write nothing.

**Fix.** A run locks the folder to write, and refuses if `cluster.yaml` is no longer the revision that it read.

**Cost.** None.

**Tests.** `TestARunThatWasOvertakenUndoesNoRevocation`.
