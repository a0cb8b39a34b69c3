# b12e7723 restored a cut that it could not read

**How it showed.** After `upgrade finalize`, one deposit was enough: b12e7723's `restore` of the newest cut exited with 0, and its cluster then answered 503 for good, while `verify` said that copies differed. Its `export entries` stopped midway at a "malformed encoding".
Restoring with the old program is the one way back after a finalize, so this would be met at a bad moment.

**Cause.** The [cluster's version](../cluster-version.md) guarded folders and connections, and not the archive.

**Fix.** From version 2 a manifest begins with `cellgate-archive 2`. That release already refuses such an object as "in a format that this release does not read", and does not take it for damage, so it falls back to no earlier cut unasked. With `--at` it still reads the cuts from before.
The leader takes the version from its folder's stamp, which rises before it hears of any row of that version.

| Option, argued and not built | Why not |
|---|---|
| A field in the manifest | That release skips it |
| Mark the archive's label | It would also bar the cuts from before, which are the way back |

**Test.** `TestB12e7723ReadsTheCutsFromBeforeAFinalizeAndNoLaterOne`.
