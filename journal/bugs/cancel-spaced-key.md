# A cancel spoke of another key than the payment's

An independent tester of the clients found this on ee73f9b, with no fault. A payment under `"paid   "` was stored under `paid`. A cancel of the same key said `cancelled`, and a cancelled
`"late   "` was then paid: 6 wrong answers of 6. HTTP drops spaces and tabs from a header's ends, and a path keeps them.

| Option | Outcome |
|---|---|
| Refuse such a key everywhere | Impossible. A header's outer spaces are not part of its value, and proxies remove them |
| Refuse it in a path | Safe, but a caller with a padded column could pay and never cancel |
| **Drop them in a path too** | Chosen. One function, `keyOf`, reads every key |

The Go client had the rule for payments only, and now has none. `openapi.yaml` had a narrower pattern for the header than for the path, and now has one schema for both.

The other names that come by two ways were checked: an id in a path, a body and `Cellgate-Account`, and a key in `Cellgate-Key`. Those headers are percent-encoded, and a difference is refused. None changes on the way.

A cancel that ee73f9b recorded under a key with spaces never held for the payment, and is not found now. The changelog says to repeat it.

Tests: `TestAKeyMeansTheSameInAHeaderAndInAPath`, `TestAnIDMeansTheSameInAPathAndInABody`.

A later tester found that only the wallet took `Cellgate-Account`, though the manual gives it to every application. The check is now the gateway's (`TestEveryApplicationIsGuardedAgainstARewrittenPath`).
