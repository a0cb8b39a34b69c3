# Three small wrong answers after the wallet grew

**Replays in other words.** A lab of 37f6551 was killed with over 2,500 transfers pending, upgraded, and sent its 6,200 requests again. 775 answers differed in their bytes:
the `detail` of `insufficient_funds` had gained the word "available". A key stores only the code, so the released words are back, and a test holds those of each released decline.
Storing which words a key had would allow a better sentence, for a field in every decline. The manual's table of errors says `available`.

**Holds in the wrong currency.** `activity`, and so `cell lost`, gave every hold and change of status an empty `currency`, which means the default one. A hold of dollars read as one of shillings.
An export sees one row at a time, so those rows now repeat the account's currency, as entries do.

**Cards' stored holds never ended.** The example moved to timers, and dropped the sweep that each write made, with `/expire`. A hold that its released version stored has no timer, so it kept its money
and could be captured at any later time. No scan could give them timers, since appkit has none. The sweep is back for holds without one, and `/expire` with it, whose keys replay again.
