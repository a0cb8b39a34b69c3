# `status` gave only TLS errors once every member's certificate had expired

**Found by** a reading of the open leads.

**How it showed.** Five lines of handshake errors, and no remedy.

**Cause.** The finding `certificate_expired` comes from a member, and none could be asked.

**Options.** To accept an expired certificate for `status` was not built: it would send the admin token to whoever has an old key.

**Fix.** The error ends with that code, and the command that renews the certificates.

**Cost.** None. **Test.** `TestStatusGivesTheRemedyOnceEveryMembersCertificateHasExpired`.
