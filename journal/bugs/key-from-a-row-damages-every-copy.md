# A read through an index condemned every copy

**Found by** an independent tester of applications.

**How it showed.** Within 2 s, 40 reads had all three copies set aside as damaged.

**Cause.** The key lay in the buffer that the read refilled, so the row failed its checksum.

**Fix.** As for [returned rows](returned-row-is-overwritten.md).

**Cost.** None besides.

**Tests.** `TestAValueMayBeTheNextCallsArgument`.
