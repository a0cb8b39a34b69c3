# A restored cluster passed a new place that had nothing

**Found by** a tester, which was a model, on 068a7675. While the old archive was slow, `status` let the old place go, and 6 of 8 later deposits could never be read again.

**Cause.** A cell that still borrowed was left out of the fill, and so of the count. Its copies put inherited volumes only in the places of that moment.

**Fix.** The home gives inherited volumes to the places as it does any others, and one that waits holds back no later one. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestInheritedVolumesAreHeldLikeAnyOthers`, and `borrower-counts` in the model.
