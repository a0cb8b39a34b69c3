# No check read `node.json`, the reservation or a member's folder

**Found by** the review that followed the testers of the disks. An independent tester of the fixes then showed it for the reservation: `verify --all` was sound, and the store never started again.

**Cause.** Only a start read these files. Damage to `node.json` stops it, and damage to the others has the node count as emptied. It could gather unseen on every node until a power cut.

**Fix.** A node keeps their bytes in memory (`files.Mirror`), and a member those of its log. Every 10 s it reads them past the kernel's cache, and writes again what differs. A store also does so at `verify --all`, and shows the fault in `status`. Comparing bytes needs no parser, and also finds a file that is whole but old.

It writes only in the folder that it started in. Otherwise an unmounted volume's mount point would get a stamp and a vouched reservation.

**Cost.** Three or four small direct reads every 10 s, and about a MiB of a member's memory.

**The members.** At first `verify` did not ask them, so it could say `sound` for up to 10 s after their files were damaged. `--all` now ends by asking each. Damage makes the verdict `faulty`, as at a store, and a member that does not answer in 10 s makes it `partial`. Waiting out the background check would have needed no call, but would not show that it ran, or tell anyone of a failing disk.

**Tests.** `TestACheckOfTheFolderMendsTheSmallFilesThatAStartReads`, `TestARunningMemberMendsItsLog`, `TestAFullRunLeavesNoFileOfAMemberDamaged`, `TestAFullRunIsSoundOnlyIfEveryMemberFindsItsFilesWhole` and `TestAMirrorMendsItsFileOnlyInItsOwnFolder`.
