# One near cell's backlog starved the far cells

**Found by** a tester, a model. A relay took 12 s over each page of one account's 60,000 events. After ten pages, 39 of 50 other accounts' deposits had not come, and no cell was `behind`.

**Cause.** The gateway's pages had aged by each request. The near cell answered first and filled it, and a full request waited for nothing. The cursor's turn ordered only the pages that were there.

**Fix.** [The new reader](../event-reader.md) takes no event until the cells whose turn comes first have answered, and names those that have not within 400 ms. That page has the options.

**Cost.** Such a reader waits a round trip to the farthest cell for each page.

**Tests:** `TestSeeds` in `gateway/follow`, which catches the mutant `full-answer-waits-for-its-turn`. `TestAFullAnswerDoesNotWaitForACellThatHasJustGivenEvents` guards a quick reader's speed.
