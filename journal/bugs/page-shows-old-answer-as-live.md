# The live page showed an old answer as live

**Found by** an independent tester of the page.

**How it showed.** At 80 kbit/s, 13 s after a site was cut, the page said that everything was up, beside the present time. In between it said that no member answered, though they did.

**Cause.** An answer was dated by its arrival. And a call that took over 1.5 s was hedged with one to every other member, so five answers shared the link that was too slow for one.

**Options.** A time in the answer would need the browser's clock to agree with the members'. The time of asking needs no second clock, and is never too late.

**Fix.** A view is as old as its question. Others are asked only once no piece of a status has come for 1.5 s. While pieces come, the headline blames the link. A view that is no leader's is renewed as soon as its member answers, or the wait for a better one would count twice in its age.

**Cost.** Over a link that needs 2 s or more for a status, the page is "Not live" for part or all of the time, and says how old it is.

**Tests.** `TestAnAnswerThatWasLongOnItsWayIsNotLive`, with and without TLS.
