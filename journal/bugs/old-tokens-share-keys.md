# Two services on tokens from before tenants share their keys

**Found by** a model, reading [why tenants were made](../tenants.md). **It is still open.** Every token that names no tenant is in `main`. If two such services send equal requests to one account under one key, both get 200, and one payment is made. The second answer is marked as a replay, and names the first as its `caller`.

**Cause.** A key belongs to a tenant, and the upgrade could not move a token to another without losing its keys.

The likely cure is `key_reused` when a token that has never named a tenant meets a key whose `caller` is another. It was designed, and not built:

| Obstacle | Why it matters |
|---|---|
| `tenant: main` is stored as no tenant | A token that replaces another in `main` looks like an old one. Its retry of a payment that was made would get a final refusal, and a caller that then takes a new key pays twice |
| A command does not say which kind of token sent it | The machine needs a new field, and the roster too. Both must wait for `finalize`, and the tokens that exist need an operator's word on which kind they are |
| `resend` lets another token of the tenant stand in for one that has ended | The first token's later retry would be refused |
| Declines, cancelled keys and entries from before version 2 have no `caller` | They would still be shared. Lookups and cancels need the same rule, or they give the other's payment as one's own |

Comparing callers with none of this trades a missed payment for a double one.

**Until then,** give each such service a new token with a tenant of its own, once its old requests have final answers.

**Test:** `TestATokenFromBeforeTenantsIsRefusedAnothersKey`, which is expected to fail.
