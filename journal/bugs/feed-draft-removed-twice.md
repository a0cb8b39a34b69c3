# A feed did not say that it had lost rows

**How it showed.** A script removed 23 temporary files from a running feed's `.feed`, against the manual. The feed mended 22 of those. Once, the draft went just after the cursor had counted it, and the cursor that was to take that back went too. The next run took the file as given, and 54 rows were missing.

**Why it stays.** A draft that is counted and gone looks just like a file that was renamed and taken. A hard link in place of the rename would tell them apart, and give a file twice after a kill.

**Change.** When the feed cannot take the count back, its error names the file whose rows may be lost. The manual says what removing files there costs.

**Test.** `TestAFolderThatCannotUncountARemovedDraftSaysThatRowsAreLost`.
