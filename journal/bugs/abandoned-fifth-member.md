# The fifth member's abandoned log won, or was applied

**Found by** the simulator (seeds 6000001710717 and 6000034220068 of ee73f9b), and shown on the programs by an independent tester of the controller.

**How it showed.** Four members went on from backups while the fifth slept. Its log was of a later era, so on its return every member took it, as vouched for, and a deposit was lost. In the second seed a member applied the lost branch before it exited.

**Cause.** An era was worked out from the disks, so a backup could give a lower one than the branch that it replaced.

**Fix.** A history has a random id, and members ignore other histories' Raft messages. One that is left alone boots again within its process, so none exits. See [histories](../histories.md).

**Tests.** `TestALongerLineageDoesNotBringBackAnAbandonedLog`, `TestTheFifthMemberGivesUpTheLogThatFourBackupsLack`; the drill `abandoned-fifth-member`, in which members of ee73f9b exit.
