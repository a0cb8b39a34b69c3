# The dashboard shows no outage while the controller has no leader

**Found by** an independent tester, a model.

**How it showed.** With three of five members dead, a real Prometheus had no value for the outages, the risks or the counts of cells. By their thresholds those panels stay green, as does a count of no ready gateways. Grafana was not run. The alert `CellgateNoLeader` has its own rule.

**Cause.** The queries are joined with `cellgate_controller_leading == 1`, and no panel maps a missing value.

## Still open

The count of outages should add `or absent(...)`. A missing value, and no ready gateway, should be red.

`TestTheDashboardShowsAnOutageWithoutALeader` is expected to fail. It reads the query, and does not run it.
