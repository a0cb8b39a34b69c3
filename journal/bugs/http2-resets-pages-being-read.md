# HTTP/2 cut short the answers that a caller was reading

**Found by** an independent tester of the public interfaces.

**How it showed.** A caller 90 ms away with the default window asked for 40 large pages, and then made a deposit. Eleven pages were reset in mid-body, and the deposit's answer took 10 s.

**Cause.** An answer had 10 s from when it was made, however steadily the window opened, and answers went strictly oldest first.

**Fix.** The 10 s count from the last progress, and the connection's progress counts for a stream that only awaits its turn. Short bodies have the first half of each opening.

**Cost.** A caller who reads very slowly keeps its answers for longer, within the limit on memory.

**Tests.** `TestAnswersThatAwaitTheirTurnAreKeptAndShortOnesGoFirst`.
