# A renewal of certificates misled the operator twice

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With ten days of the CA left, `status` said "a certificate runs out within three weeks" of every node. `init --renew-certs` exited with 0, and the finding stayed word for word. Nothing named the CA until it had run out.

**Cause.** A node reports the earlier of two ends, its certificate's and its CA's, as one number. `init` looked at the CA's end only once that had passed.

**Fix.** The findings say "or its CA". A renewal, which is the first thing that an operator tries, names a CA that would run out before the new certificates, with its date and the remedy. It costs nothing. A second number in the nodes' reports would be exact, but changes the wire for a case that `init` can tell by itself.

**Test.** `TestARenewalNamesACAThatRunsOutFirst`.

## Still open

After a renewal under the same CA, a node that gets the new `cluster.yaml` but not its certificate has no `config_old`, though the manual says that this covers certificates. Its old one works, and `certificate_expiring` names it three weeks before its end.

A node knows an old certificate only by a superseded CA, and a plain renewal leaves no mark in the file. The cure would be the time of the last renewal in `cluster.yaml`, which is a new version of that format. It was not built.

`TestACertificateThatMissedARenewalIsNotCurrent` shows it, and is expected to fail.
