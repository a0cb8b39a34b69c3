# A tenant's token reaches every account

**Found by** a model that listed the project's known faults. A reviewer, also a model, proposed the cure.

**How it showed.** A tenant keeps idempotency keys apart, and not accounts. A partner's token that was given `tenant` and no `accounts` had its scopes on every account, and nothing said so. Deleting the line from an existing token did the same.

**Fix.** Once a cluster exists, `apply` and `init` refuse both changes, unless the file says `accounts: ["*"]`. A flag was the other option, but it would leave the next reader of the file none the wiser. `cluster.yaml` is unchanged, as the wildcard is stored as no list.

**Left.** A cluster's first `init` still takes such a token, so that a file which made one cluster can make the next, as for a restore. A token with `accounts` still learns whether an id exists, by paying it.

**Test.** `TestNoChangeOpensEveryAccountToATenantUnasked`.
