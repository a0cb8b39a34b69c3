# `backup start` waited for ever under an earlier leader

**Found by** an independent tester of the operator's tools, in an upgrade from ee73f9b whose members were still to come.

**How it showed.** The new `backup start` said that the leader was reading the archive, and did not return, though cuts were made.

**Cause.** It waits for the leader's check of the archive, which ee73f9b does not make.

**Fix.** The reason now says only that the check has yet to be made, and the changelog has the order: members before these commands. Returning without the check would call a backup restorable on no evidence,
and would be code for an earlier release alone. There is no test, since no behaviour changes.
