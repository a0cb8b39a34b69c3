# `init --renew-certs` succeeded under an expired CA

**Found by** an independent tester of certificates that expire.

**How it showed.** The command exited with 0, and no node took the new certificates.

**Cause.** Nothing looked at the CA's own dates.

**Fix.** `init` refuses to issue from an expired CA, and names the two steps that replace it.

**Cost.** None.

**Tests.** `TestAnExpiredCAIssuesNothingUntilItIsReplaced`.
