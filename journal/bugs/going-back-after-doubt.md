# After a transfer in doubt, an earlier release calls sound books faulty

**Found by** an independent tester of the fixes for restores.

**How it showed.** After a restore, every transfer in doubt was repeated or cancelled, and `verify` was sound. Once stores went back to 7952cbfe it reported transfers that did not match. No balance was wrong.

**Cause.** The payee's rejections stay for ever, and only the payer's rows of doubts balance them. 7952cbfe does not know those rows.

**Options.** `verify` could call a result `partial` if an old store had summed up a cell. That would be code only for old programs, would spoil every run during an upgrade, and could not help the old command.

The payee could forget its first rejection, but those rows are append-only, and 7952cbfe still could not read an account that is in doubt.

**Fix.** A released program cannot be taught the rows, so at first the changelog only forbade the step. Now the folder does. The wallet names its tables of doubts and rulings in `Schema.NoDowngrade`. A store that has a row of either gives `node.json` format 4, which 7952cbfe refuses. To mark every restored store would also bar those that can safely go back.

**Cost.** Those stores can never go back. Each store looks at its 256 digests once a second, and as it stops.

**Limits.** An old store can still be started on a folder with no such row, and be given the cell later, as `TestNoStoreCanGoBackWhileAnotherHasATransferInDoubt` shows. Marking every store that sees a restore would close most of that, and was not built. No mark can guard an empty folder. A kill within a second of the first row leaves none either. The old command's `verify` still miscounts while a transfer is in doubt.

**Test.** `TestAStoreThatHasHadATransferInDoubtCannotGoBack` fails without the fix.

**Later.** [One version for the cluster](../cluster-version.md) replaced the mark, and closed those limits. A restore needs a finalized cluster, whose nodes refuse an earlier program on any folder. `TestNoNodeCanGoBackAfterARestore` replaces both tests.
