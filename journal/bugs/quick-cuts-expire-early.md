# Cuts expired early where their numbers outran time

**Found by** an independent tester, who looked for ways in which a number [is not a second](../backup-expiry.md), and staged two on real processes.

**How it showed.**

- All folders went back to a time when archive A was in use, and the backup went on there. It was then started in B, which the undone history had taken further, and in A again. The numbers leapt from 29 to 79, and all six cuts of 11 to 15 s ago were gone under `--retain 20s`.
- While sites were evacuated and restored, b12e7723 made 91 cuts in 49 s. Its limit is four a second. After an upgrade, 20 to 70 minutes of such moves would use up the hour of grace.

**Fix.** An age is the sum of the gaps between cuts, and each gap is the less of what the numbers and the dates show. Both are in the manifests' names.
To compare whole ages would let one cut that is dated ahead hold expiry up for days. Taken gap by gap, a clock that leaps either way changes nothing. Dates under 100 ms apart are ignored, so one that sticks stops no expiry either.

**The price.** Jitter in the dates only ever lowers a gap, so cuts stay a little longer. A wrong clock at the very moment of a leap in the numbers is not covered.

**Test:** `TestACutIsNoOlderThanItsNumberOrItsDateShows`.
