# A bad sector in a useless folder kept a store from starting

**Found by** an independent tester of the disks' fixes, on ext4. `verify --all` was sound. After a power cut the store exited at each start, and 101 cells stayed closed.

**Cause.** The folder of an erased state could not be listed, and so not removed. A start took any failure to remove rubbish for fatal.

**Fix.** It warns and goes on. The folder's name is never used again. Only an old `.live` marker must still go, since it could bring its state back.

**Cost.** The folder's room, until the file system is repaired.

**Test.** `TestAFolderThatCannotBeRemovedStopsNoStart`.
