# A relay that runs through a restore posts the whole ledger again

**Found by** an independent tester, a model.

**How it showed.** A relay was left running while the cluster was emptied, founded and restored with no loss. It ended on a 410 for every cell that had events. From the cursor that it was offered, it posted all 300 earlier deposits again, in three runs of three. It also posted those from before its `--after now`, whose ids the webhook had never seen. Stopped for the restore, it repeated nothing.

**Cause.** Between `found` and `restore` the cluster serves as an empty one, so `home.readEvents` withdraws each cursor to the start. In that gap an existing account also gets 404, and the cancel of an applied key succeeds, which then blocks the restore.

## Still open

The likely fix is to found a cluster for a restore, so that it answers 503 until that has ended. Until then, stop relays and consumers with the other callers.

`TestACellThatAwaitsItsRestoreWithdrawsNoCursor` is expected to fail. Nothing can yet tell its cell that a restore is due, so the fix must add that step to it.
