# The page showed frozen figures under a newer answer's age

**Found by** an independent tester of the connectors.

**How it showed.** At 24 kbit/s, 90 s after a site had died, the page said "What is below is 22 s old" above no finding and 5 of 5 gateways.

**Cause.** While it was not live, it drew only the cells of each new answer. That saved work when no answer came, and was wrong once [slow answers](page-shows-old-answer-as-live.md) counted as not live.

**Fix.** It draws all of each answer.

**Cost.** None.

**Tests.** `TestAnAnswerThatWasLongOnItsWayIsNotLive` now also awaits the figures.
