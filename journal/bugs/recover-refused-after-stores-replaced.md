# `recover`, `retire` and `add` waited for each other

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** The stores of two sites were exchanged, and the members then started on earlier backups. Each of the three commands was refused until another had run.

**Cause.** The guards went by the backup's list of added stores, which lacked the new ones. The old ones were also [taken back](removed-store-let-back-in.md), and waited for.

**Fix.** A store counts as in use if any record names it, the stores' own included. A first draft stopped there, and still refused if the old stores were retired but listed. So a dead store may also be retired whenever two sites have one that is up, added or not.

**Cost.** None. **Test.** `TestMembersRecoverOnBackupsFromBeforeStoresWereExchanged`, with the old stores removed and listed.
