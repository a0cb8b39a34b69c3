# A page of another file hid keys

**Found by** a tester who read how a segment's hash table is checked, and then copied one page over another.

**Does a promise break?** The copy took stored idempotency keys for absent, with no error. A standby that checks would refuse the entry, but while it cannot, a retry would apply twice.
The guarantees said that this takes a forger. It took one write that the disk had lost or misdirected.

**Cause.** A page's checksum covered its contents and its number. Most segments have only a page 0, and each index is written much like the one before, so the likeliest wrong pages passed.
An audit would have found one in a segment, but nothing compares an index with the rows.

**Fix.** The checksum begins with a hash of the names of the file's segments, which the footer keeps. It costs nothing on a read.
Comparing the sum of all tags when a filter is loaded was weighed, but would not cover the lookups that read one page.

**Test.** `TestAPageOfAnotherFileHidesNoKey`.

## A whole file, replaced under its name

A segment stays open, and audits and `verify` read that open file. One that was replaced by a rename therefore seemed sound, until a restart or the filling of another copy met it, which is just when the copy is needed.
The watch for lost files now compares each segment's inode, and not only its name. `TestASegmentThatIsReplacedUnderItsNameShows` keeps the case.
