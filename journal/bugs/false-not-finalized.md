# A finalized cluster says `not_finalized`

**Found by** two testers, and a third case by a reviewer, all models, on 068a7675.

**How it showed.** Routers and gateways started before any store or member, as after a power cut. From 2 s on, about 60 of 80 payments got 409 `not_finalized`, which callers do not retry, and `relay` exited. By reading, a write that was accepted then was stored with no `caller`.

**Cause.** A gateway took its first message for proof that it knew the cluster's version. A router that has heard nobody also speaks, and greets with none.

| Option | Verdict |
|---|---|
| Wait until the gateway has joined an incarnation | Not built. Gateways join none while an upgraded cluster has yet to draw it. And a store that was down through `finalize` has an incarnation, and the old version. |
| **Say `not_finalized` only while the gateway is ready** | Chosen. It has then heard from a quorum's sites, and the version travels ahead of every message. It needs no flag. |

**Fix.** Any other gateway answers 503, with `Cellgate-Ready: false`. While a gateway knows only version 1 it keeps each write's body with its caller too, and sends that if the version has risen and no attempt is in doubt. The flag `unheard` is deleted.

**Cost.** At version 1 each write is parsed twice. In a cluster that truly is not finalized, a gateway that is never ready, as at a site with slow links, answers 503 where 409 is due.

**After.** None of 80 requests got a final refusal, and the relay went on.

**Tests.** `TestNoCallerReachesAStoreBeforeTheClusterIsFinalized` and `TestAWriteThatComesBeforeTheClustersFirstWordHasItsCallerIfTheVersionAllows`.
