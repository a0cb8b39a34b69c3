# A node that missed its new certificate passed `config_old`

**Found by** a tester of the operator's tools, as a lead.

**How it showed.** After `--new-ca` and `--renew-certs`, a machine that had been given only `cluster.yaml` reported the newest revision and no failure. `--retire-ca` would then cut it off.
One that lacked the new `ca.crt` showed in `reload_failed`, but also passed `config_old`, which is what the steps say to check.

**Cause.** The file was the same before and after a renewal, but for its number, so a node could not tell that its certificate was due.

**Fix.** `--renew-certs` lists the older CAs in `superseded_sha256`, until `--retire-ca`. A node whose certificate is from one of those, or that lacks the newest CA, names the file and reports the revision before.
So both findings name it, with no change on the wire. A date of issue would rest on a wall clock, and a hash for each certificate would make the file grow.

**Limits.** A missed renewal under the same CA cuts nobody off, and shows as `certificate_expiring` three weeks ahead. While all five members lack a key file, `init` passes a folder that is
one revision old, and the nodes refuse what it writes.

**Test.** `TestANodeThatMissedAKeyFileDoesNotPassForUpToDate`.
