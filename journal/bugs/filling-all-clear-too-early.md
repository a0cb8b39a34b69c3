# A move hid `history_filling`, and the old place was removed

**Found by** a tester, which was a model, on 068a7675. After one planned move, `status` had no finding with 1 to 8 of 17 volumes copied. With the old place removed, up to all payments were unreadable.

**Cause.** The leader added up the homes that said they were unfilled. Between two homes, and while a cell was closed, nobody said so.

**Fix.** Homes report what is proven, a cell with no word is unproven, and `apply` refuses until a place that stays is proven. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestAPlaceGoesOnlyOnTheWordOfEveryHome`, `TestNoPlaceLeavesWithoutProofOrConsent`, and `silence-is-unknown` in the model.
