# An alert named the wrong site, `status` the wrong cells, and `events` stopped at 50

**Found by** independent testers of b12e7723. Each gave an operator a confident answer that was wrong.

## The site

With a label `site` on its targets, Prometheus renames a metric's own to `exported_site`. Site c was lost, and the page said "Site a is down", which was the leader's. Three more alerts had the fault, and a label `node` defeated a fifth's exclusion.

| Option | Verdict |
|---|---|
| Tell users to set `honor_labels` | A warning is no fix, and it would change every other metric's labels |
| Rename the metrics' label | It breaks every dashboard, and the rules would fit only one release during an upgrade |
| **Take the label back in the rules** | Built, with `label_replace`. It is right with or without the targets' labels, and with either release |

A real Prometheus now names site c, and `alerts_test.yml` has all five. The new metric of clocks calls its label `clock` for this reason.

## The cells

All of 400 transfers a second paid one account, and `status` named three of the payers' cells. A cell's work was its answers, and a credit has none.
Adding log entries would have found that payee, at 190 a second. It would fail under real load, where every cell logs about once a round, however many credits share the entry.
So a cell's work now counts each batch that arrives, and its bytes in units of about one credit. Only the application could count them exactly. Placement goes by the old figures still.
On a real cluster with 52 payers, the payee's cell now leads with 430 units against 12. b12e7723 named three payers' cells, with 8 each.

## The events

`events --since 2h` kept its default of the last 50. It now prints all, unless `--last` is given. It also says on standard error when `--last` has cut the list, or the controller's 8,192 do not reach back so far.
