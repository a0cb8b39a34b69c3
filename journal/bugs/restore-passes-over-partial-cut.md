# A plain restore dropped every cell's writes since a pair was lost

**Found by** a reviewer, who was a model, among the losses that the journal admitted.

**Cause.** With a pair lost, only [partial cuts](../partial-cuts.md) follow. `restore` took the last sound one, which could be hours old, and printed a note as it began. With `--at`, or if the look for partial cuts failed, it printed none.

**Options.** Taking the partial cut by default can make money, so neither is a safe default.

**Fix.** If the archive ends in a partial cut, or that cannot be read, `restore` changes nothing and prints both choices: `--partial`, and the `--at` of the sound cut.

**Cost.** One more command, in that case alone.

**Test:** `TestARestoreLeavesTheChoiceOfALaterPartialCutToTheOperator`.
