# With an expired CA, `--new-ca` said to run `--new-ca`

**Found by** an independent tester of the operator's tools, on real processes, with a CA that lasted 5 s.

**How it showed.** The CA had run out, and `init`'s folder lacked one certificate, as an old backup of it may. `init --renew-certs` said to run `--new-ca` first, and that failed with the same words. No flag got past it.

**Cause.** Our own guard against issuing from an expired CA. `init` issues missing certificates from the old CA before it adds the new one, so the guard also stopped its own remedy. Its test had a whole folder.

**Fix.** `--new-ca` issues nothing from an expired CA. The `--renew-certs` that must follow issues them all. It costs nothing.

**Test.** `TestAnExpiredCAIssuesNothingUntilItIsReplaced` now also runs with a certificate missing, and then fails without the fix. The tester's script passes.
