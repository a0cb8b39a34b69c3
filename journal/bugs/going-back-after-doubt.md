# After a transfer in doubt, an earlier release calls sound books faulty

**Found by** an independent tester of the fixes for restores.

**How it showed.** After a restore, every transfer in doubt was repeated or cancelled, and `verify` was sound. Once stores went back to 7952cbfe it reported transfers that did not match. No balance was wrong.

**Cause.** The payee's rejections stay for ever, and only the payer's rows of doubts balance them. 7952cbfe does not know those rows.

**Options.** `verify` could call a result `partial` if an old store had summed up a cell. That would be code only for old programs, would spoil every run during an upgrade, and could not help the old command.

**Fix.** None is possible in a program that is released. The changelog says that a cluster which this release has restored is not to go back.

**Cost.** That step.

**Tests.** None.
