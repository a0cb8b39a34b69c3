# A difference installed a damaged table unread

**Found by** an independent tester of the storage. One block of a state that a store had kept was damaged. The cell came back by a difference, that copy became the home, and a sound copy was erased.

**Cause.** Only the tables that travelled were checked. A difference's base was hard-linked, and so were the tables of an earlier attempt.

**Fix.** `Finish` reads every table that did not travel, past the page cache. A fault drops the earlier attempt and distrusts the base, so the next fetch is whole. If the base is the live state, that copy stands down too.
The fetch does the reading a table at a time, in turn with the others, and counts it as progress, or the controller would give up a standby with a large base after a minute.

Scrubbing kept states was rejected: a round takes days, and they last one.

**A wrong guess.** The first test passed without the fix. It damaged the table's first block, which every flush reads.

**Cost.** A returning store reads each cell once from its own disk. It still fetches only what it missed.

**Test.** `TestNoTableThatASnapshotReusesIsInstalledUnchecked`, for a kept state, a live one and an earlier attempt.

## Segments brought it back

History then moved into [segments](../segments.md), and a snapshot took a kept state's unread, as having "passed an audit here". But the background audit covers only current states. The script that had found the bug failed again, now on a segment.

| Option | Verdict |
|---|---|
| Read them all before the install | A return would take time in proportion to history, which segments exist to prevent (`TestAReturnNeitherFetchesNorReadsWhatItHas`) |
| Have the background audit cover kept states | Its round takes days on a full store, and a state is kept for one |
| **Read up to a 64th of the store's memory before the install, newest first, and the rest straight after it** | Built. It checks blocks, past the kernel's cache, which takes a tenth of an audit's time |

These were weighed by argument. A damaged segment is fetched again, and the others are not.
So a long history's copy can count as complete for as long as that reading takes, at a tenth of one core for all of a store's copies. Every read checks its own rows meanwhile, and the copy that it replaced is itself kept for a day.

The test is `TestDamageToAKeptStatesSegmentIsFoundAsItIsReused`.

## Reading them all

That gap is now closed by the first option: every segment of a kept state is read from the disk before the install. A return's time so grows with its history. With 4.3 MB of it, `TestAReturnFetchesOnlyWhatItLacksAndReadsTheRestOnce` (renamed, with a higher bound on reading) reads 4.4 MB and fetches 81 kB.

## A second reading of the bound

A reader who had not written that change put the old bound back, which allows a return to read about 8,000 payments' worth whatever its history.

| Code | The old bound | `TestDamageToAKeptStatesSegmentIsFoundAsItIsReused` |
|---|---|---|
| As it is | Fails: it reads 4,382,080 bytes of 4,343,443 | Passes |
| Without the reading of a kept state's segments | Passes | Fails: the damaged copy is installed |

No code can pass both, since damage to a byte shows only when that byte is read. And once the copy is installed, the controller may erase another, which is how the tester lost a sound one. To read after the install and hold that erasure back would keep the cell waiting for the same reads.
So the old bound demanded the bug, and the new one stands. It still fails a return that reads its history twice. The price is real: a return takes as long as its disk needs to read the history that it holds, and only a shorter local history can lower that.
