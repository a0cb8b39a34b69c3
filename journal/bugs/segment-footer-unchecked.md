# Nothing checked a segment's footer

**Found by** an independent tester of the disks. A damaged footer passed `verify --all`, and the next start set the whole copy aside.

**Cause.** Checks took the footer from memory.

**Fix.** A check opens the file afresh, with the code of a start. A state that a start cannot open stays, unsound, so that a refill reuses its other segments. It is set aside only if the log can make it again. A stand-in for the bad segment was rejected, by argument: its tables would be unknown, and a read could miss a row.

**Fixed later:** [copies that each lost a different segment](copies-each-lost-a-segment.md), and [the files that only a start read](small-files-unchecked.md).

**Tests.** `TestAStoreThatVerifiesStartsWithAllThatItHad`, `TestAStartGivesUpOnlyTheDamagedSegment`. The script passes.
