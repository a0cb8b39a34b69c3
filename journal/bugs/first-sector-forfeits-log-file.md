# One bad sector cost a whole file of the log

**Found by** an independent tester of the disks' fixes, who zeroed a file's first 4 KiB. A start gave up all its records, up to 16 MiB.

**Cause.** No frame can be checked without the file's salt, and both copies that a start looked for were in that sector.

**Options.**
- Take the salt from any later batch. Files are used again, so the batch found could be of an earlier life, whose records would then be replayed as new.
- Derive each salt from the last file's. A quiet store has only one file.
- Keep a copy at a fixed place in the second page. This was chosen.

**Fix.** The first page now holds only the header, and the second begins with the salt. Earlier programs pass over the two new kinds of frame. Files that they wrote stay as exposed as they were, until they are trimmed.

**Cost.** 4 KiB in each file.

**Test.** `TestALostFirstSectorCostsNoRecordAndBringsBackNone`.
