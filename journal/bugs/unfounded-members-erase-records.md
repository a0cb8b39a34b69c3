# Members on empty folders erase the records of those that return one by one

**Found by** an independent tester of the fixes.

**How it showed.** Every machine started without its volume, and nobody ran `found`. Each node was then restarted on its true folder, 6 s apart. All cells stayed closed until `recover`, and the backup was off afterwards. No write was lost.

**Cause.** Only the first records await the operator's word. Empty members still begin a history, and a member that boots joins the running history as if it had no disk.

**Options.** A member with an incarnation could refuse a history that has never had one. That changes the boot rule, and must not strand a member that restarts in the middle of a true first boot. It has not been modelled or tried.

**Fix.** **None yet.** The remedy now says to stop every member first, and `recover` warns of the backup's setting.

**Cost.** None.

**Tests.** `TestTrueFoldersThatReturnOneByOneKeepTheirRecords` is expected to fail.
