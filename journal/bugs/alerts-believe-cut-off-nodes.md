# Three alerts disagreed with `status`

**Found by** an independent tester of the connectors, with a real Prometheus.

**How it showed.** With a site cut off but still scraped, `CellgateBackupOff` stayed silent after `backup stop`, and `CellgateTransfersStalled` paged though every transfer was credited. `CellgateStoreDown` went on after its own remedy, retiring the store.

**Cause.** The first two took the maximum over all nodes, and one that is cut off keeps its last view. The third had no way to know of a retirement.

**Options.** Leaving out the stores that the leader calls down would also hide one that is still the home of a stuck cell. Dropping `store_up` for a retired store would change what dashboards read.

**Fix.** The backup is off if the leader says so. A store's stalls do not count while the leader gives it no homes. A new gauge, `store_retired`, ends the ticket.

**Cost.** None. Operators must take the new rules.

**Tests.** Two cases in `examples/prometheus/alerts_test.yml`.
