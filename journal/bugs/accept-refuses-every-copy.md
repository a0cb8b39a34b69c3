# `cell accept` could refuse every copy

Recorded when the refusal was [added](../integrity.md), and [left once](core-limits-reviewed.md).

**How it showed.** If an account's row was lost or stale on every copy, one cell's damage needed a restore of the whole cluster.

**Cause.** The next write would have replaced a line of the ledger, and the store does not know an account's layout.

**Options.** Dropping the lines above the count lets one flipped bit delete history. Raising the count alone leaves a balance that the ledger contradicts.
But the row holds nothing of its own: each field repeats the ledger, the holds, the changes of status or the doubts.

**Fix.** `kv.Recounter` lets the application work the row out, and `cell accept` names each such row, in a dry run too. The wallet first checks that the ledger adds up from nothing with no gap, so a flipped bit in a version cannot raise the count. If it does not, or an application has no `Recounter`, the copy is refused as before.

**Cost.** None outside the command.

**Tests.** `TestACopyWhoseCountIsBehindIsAcceptedWithTheCountRaised`. `TestALostAccountIsWorkedOutFromItsOtherRows` gets the same bytes back after random trades. `TestACopyWhoseAccountIsBehindItsLedgerIsAcceptedWithTheAccountMended` does so in a lab, and replaces the test that demanded the refusal.
