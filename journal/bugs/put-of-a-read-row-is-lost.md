# A Put of a value just read stored other bytes

**Found by** an independent tester of applications.

**How it showed.** `price=250`, put over `price=100`, read back as `price=100` on every copy.

**Cause.** `Put` read the row that it replaced into the buffer where its argument lay.

**Fix.** As for [returned rows](returned-row-is-overwritten.md).

**Cost.** None besides.

**Tests.** `TestAValueMayBeTheNextCallsArgument`.
