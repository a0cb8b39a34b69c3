# `--retire-ca` kept the CA that it was to retire

**Found by** an independent tester of the operator's tools. The tester's script was lost, so the case was rebuilt from its report.

**How it showed.** A CA's key leaks, and the operator runs `--new-ca`. The folder is then restored from an earlier backup by the manual, with a member's `cluster.yaml` and `ca.crt`. `--renew-certs` and `--retire-ca` both succeed, and say that only the newest CA is trusted. In truth the new one is withdrawn for good, and the leaked one stays.

**Cause.** `init` took whichever key was in `secrets/ca.pem` for the newest. It checked only that `ca.crt` listed it.

**Fix.** The key must be that of the last CA in `ca.crt`. Refusing every run would leave no way on once the newest key is lost, as after a crash between the two writes of `--new-ca`. So `--new-ca` is still accepted, and the three steps then retire both earlier CAs.

**Cost.** None. **Test.** `TestAnOldKeyInTheFolderIsNeverTakenForTheNewestCA`.
