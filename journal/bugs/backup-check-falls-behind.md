# With many stores and slow storage, the backup fell ever further behind

**Found by** an independent tester of the operator's tools. It came with [the leader's check](backup-unrestorable-cuts.md), and was never released.

With 20 stores and S3 answers of 400 ms, each manifest took 1.4 times as long as the last, although the stores kept up.

**Cause.** A bundle's name is only in the next one. So a check read one cut's bundles for each round trip, and only eight at once. Once a second of log took over a second, it never caught up, since each check covers all since the last.

| Option | Verdict |
|---|---|
| Read all of a cut's bundles at once | Still one round trip for each second, so it fails as answers near 1 s. |
| Fetch everything first, as a restore does | It needs room for the whole log on a member. |
| **List the bundles, and read two for each store at once** | Built, in `archive/outline.go`. Only each piece's ends and marks are kept. A short or failed listing costs time alone. |

**Cost.** A member holds up to two bundles for each store while it decodes them, where it held eight. A check of more than one step makes a listing, and may read a few bundles that it does not need.
By arithmetic it keeps up until a read takes about 2 s; the stores' own uploads slow down long before.

**Test:** `TestCheckOutrunsTheStoresOnSlowStorage`. In the tester's script the newest cut is now at most 6.6 s old, as with five stores.
