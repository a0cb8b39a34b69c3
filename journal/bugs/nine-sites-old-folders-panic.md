# Members on backups counted eleven sites, and panicked

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** Two of nine sites were exchanged, and the members then started on earlier backups. Each one that led panicked in the planner, 50 times in 68 s.

**Cause.** The old records [brought removed stores back](removed-store-let-back-in.md), and their sites with them. The limit of nine was checked on the file, and not on what a node made of it.

**Fix.** No store comes back. A running node with stale routes could still keep a removed site while its file adds another, so it keeps a store only within the limit.

**Cost.** None. **Test.** `TestKeptStoresNeverMakeTooManySites`.
