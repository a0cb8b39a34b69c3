# A read of a file that had just been closed counted against the disk

**Found by** a reader of the code. It was not seen on processes.

**Cause.** A request's miss is fetched later, and a merge may have closed the file by then. The fetch excused that, but the file had already reported a failed read. A check of that state at the same moment would have stood the copy down.

**Fix.** `files.Unreadable` passes `ErrClosed`. It costs nothing.

**Test.** `TestAReadOfAClosedFileIsNoFaultOfTheDisk`.
