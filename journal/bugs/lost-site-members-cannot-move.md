# A lost site's members could not be moved

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** On three sites, one member had once been given a new machine. When a site with two others was lost, `init` refused to move either, which is the runbook's remedy.

**Cause.** A move needs three other members to have the file of the move before it. That was counted from live reports, and only two others were left.

**Fix.** A new machine takes part only once three others have answered it (`spec/founding/move.go`). So if it takes part, on a file as new as its move, that move has ended. Noting the end in the operator's folder was rejected, since no run of `init` need fall between the move and the loss.

If that member has restarted since the loss, or three members are gone, nothing in reach can show it. `--unchecked` then stands for the silent members, and never for one that is heard on an old file.

**Cost.** One field in the status. **Test.** `TestALostSitesMembersMoveAfterAnEarlierMove`.
