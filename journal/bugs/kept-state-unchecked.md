# A difference installed a damaged table unread

**Found by** an independent tester of the storage. One block of a state that a store had kept was damaged. The cell came back by a difference, that copy became the home, and a sound copy was erased.

**Cause.** Only the tables that travelled were checked. A difference's base was hard-linked, and so were the tables of an earlier attempt.

**Fix.** `Finish` reads every table that did not travel, past the page cache. A fault drops the earlier attempt and distrusts the base, so the next fetch is whole. If the base is the live state, that copy stands down too.
The fetch does the reading a table at a time, in turn with the others, and counts it as progress, or the controller would give up a standby with a large base after a minute.

Scrubbing kept states was rejected: a round takes days, and they last one.

**A wrong guess.** The first test passed without the fix. It damaged the table's first block, which every flush reads.

**Cost.** A returning store reads each cell once from its own disk. It still fetches only what it missed.

**Test.** `TestNoTableThatASnapshotReusesIsInstalledUnchecked`, for a kept state, a live one and an earlier attempt.

**Since [segments](../segments.md)** this holds for the hot state only. A segment that has passed an audit on this disk is reused unread, or a return would take as long as the history is.
So the tester's case shows again if the damage is in a segment: the copy becomes the home, and stands down once a read, an audit or `verify --all` meets the block. No answer is wrong.
