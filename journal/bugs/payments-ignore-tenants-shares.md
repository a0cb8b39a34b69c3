# One tenant's or account's payments got others' refused

**Found by** a tester, a model that had not written the code, in the first [admission of payments](../payment-work.md). That was never released.

**How it showed.** A tenant flooded three stores with payments of 150 legs. Another asked for 2% as much, and 49 of its 61 got 429, as did 18 of 61 replays. A flood from one account got 5 to 24% of other cells' large payments refused.

**Cause.** The store's bound on unsettled messages went by a write's size alone. One payer's 5,000 legs, with the guess for its next request, filled it.

**Fix.** The store keeps a fading count of what it has taken from each tenant and account. The heaviest is refused at the bound, and a lighter one further on, at up to twice the bound. A tenant's headroom goes by how far it is below the heaviest. An account's goes by the heaviest account's part of the whole. A home also remembers for 25 s the writes that have sent messages, and their retries pass.

| Other option | Why not |
|---|---|
| Refuse only those above the mean | A few idle tenants pull the mean below a modest one's demand |
| Treat accounts as tenants are treated | In a flood from many, nearly each is light, so the bound would double |
| Have the queue remember what it has let in | It cannot tell which of those the wallet then refused, and their retries would pass the bound |

**Result.** None of the small tenant's 61 payments or 61 replays is refused, nor any other account's beside the flood from one.

**Cost.** A store can have twice the bound in hand for a few seconds, as a new heavy sender begins. Each keyed write of this kind is hashed once.

**Tests.** `TestTenantsGetEqualSharesOfAStoresMessages`, `TestOneAccountsMessagesGetOnlyItsWritesRefused`, `TestManyAccountsHaveNoMoreRoomThanOne`, `TestTheRetryOfAWriteThatHasFannedOutIsTaken`, `TestAHomeKnowsTheRetryOfAWriteThatHasSentMessages`.

## Still open

A home knows only of the writes that it has run itself, and that have sent a message. The retry of any other is judged as a new one. To be exact, the application would have to be told that there is no room, and look the key up. `TestTheNextHomeKnowsTheRetryOfAWriteThatHasSentMessages` is expected to fail.
