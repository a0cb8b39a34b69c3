# A folder with old secrets ends a rotated token

**Found by** a tester, which was a model, on 068a7675.

**How it showed.** One operator rotated the wallet token. A second folder got the new `cluster.yaml`, and kept its `secrets/`. An unrelated `apply` from it ended the new token for good, and left only the one that was being replaced, in two runs of two.

**Cause.** A token in the file that is not the newest was taken for the operator's own choice, which replaces the newest. Only `--fetch` looked for an old file.

**Fix.** A plan is refused if the file holds an earlier token that is still valid. One that has been withdrawn was refused already, so no token that the cluster has ever had can pass for a new choice.
To ignore such a file was the other option. But commands would go on sending it, and `--retire-token` would not know which token the operator means to keep.

**Cost.** A rotation can no longer be undone by writing the old token back. Rotate again.

**Test.** `TestAFolderWithOldSecretsUndoesNoRotation`.
