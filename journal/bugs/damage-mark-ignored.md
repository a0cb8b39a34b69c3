# A damaged `reservation` cancelled the mark of a damaged log

**Found by** an independent tester of the core, by reading, and shown on real processes by another, in three runs of three.

**How it showed.** The members came back on backups, and two stores' logs had lost a failover and the writes after it. All cells [rightly waited](stale-site-reopens.md) for `recover`. Power failed again, and one store's `reservation` file was zeroed, or deleted. With no operator's word, 241 or 242 cells then reopened without an acknowledged deposit.

**Cause.** The mark `log-damaged` is a file of its own, but a start read it only after it had read `reservation` well. By the second start the log was whole again, so nothing set the mark anew. The store said that it was blank, but not why, and the leap counted only one site as forgetful.

**Fix.** A start reads the mark first, and always reports it. A mark that cannot be looked at counts as there. A marked folder is never taken for that of a release which kept no reservation.

**Cost.** None without damage. With it, cells wait for `recover`, as they did at the first start.

**Why it was missed.** The simulator and the model keep both facts in one value, as the beat does. Only the real store has two files.

**Test.** `TestBeatsTellOfADamagedLogInEachLifeUntilTheStoreIsVouchedFor` now also damages and deletes the file, and both steps fail without the fix. The tester's script passes in both forms.
