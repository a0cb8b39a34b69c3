# Cells reopen on an old copy beside two empty sites

**Found by** an independent tester of the members' fixes. 7952cbfe has it too.

**How it showed.** On three sites, a died and its cells failed over. Then b and c died, and all started again, b and c on empty folders. 171 cells reopened by themselves without their later writes, in three runs of three. The gateways had run throughout, and knew the later epochs.

**Cause.** The loss of two disks is beyond the guarantees, but they promise a stop if any running node knows better. Only stores are asked. And `BlankBeside` counts no blank store while none is missing.

**Options.** Members that have lost too many disks could leap only by `recover` while the stores of two sites are blank. That needs no word from gateways. It changes a safety rule, and has not been modelled or tried.

**Fix.** **None yet.**

**Cost.** None.

**Tests.** `TestTwoEmptySitesReopenNoCellOnTheOldCopyOfAThird` is expected to fail.
