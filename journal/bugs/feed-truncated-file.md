# A feed cut its own file in mid-row after a rotation

An independent tester of the backups truncated a feed's file during a long pass, as `logrotate` does with `copytruncate`, and stopped the feed. It cut 3 MB of rows down to 58 bytes, and the next run joined a row to the stump.

**Cause.** The same inode, and a size no smaller than the saved one, were taken for proof that a row still ended at the saved size. In a file that had grown again that was inside a quoted field, so every later quote was read the wrong way round.

**Fix.** The cursor also keeps a checksum of the 4 KiB before that point. If it differs, the file is read from its start, since rows are written whole. A failed sync cuts the file back only if it agrees.
A test for a newline there would not do: a quoted field may hold one. Nor would cutting at the last newline, for the same reason.

**Cost.** One read of 4 KiB for each save. A feed that may not read its own output can still only compare sizes.

**Test:** `TestFeedGoesOnInAFileThatWasTruncatedAndHasGrownAgain`. The tester's four rounds now give no false or lost row.
