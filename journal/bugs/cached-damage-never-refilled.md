# Damage was declared mended from the kernel's cache

**Found by** an independent tester of the disks. A bit flipped beneath the cache was found, and a second later the copy "read correctly again". It so gathered on all three copies.

**Cause.** Audits read the disk, and the recheck read the cache. Tests had only damaged files through the cache.

**Fix.** Each verdict on a state's files reads through `files.FromDisk`: segments, the index, hot tables, the manifest and the marker. Dropping the cache was rejected, by argument: it is only advice, and throws away good bytes.

**Cost.** A recheck reads the disk. An index that has failed is made again without one.

**Test.** `TestAStoreThatVerifiesStartsWithAllThatItHad` flips, zeroes or fails four places of each of the engine's files, beneath a modelled cache. The script passes.
