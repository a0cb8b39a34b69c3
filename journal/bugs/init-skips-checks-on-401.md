# `init` dropped its guards when it got no status

**Found by** an independent tester of sites and members. [An earlier entry](../changing-sites.md#what-is-left) had admitted the case in which no member answers.

**How it showed.** One run moved a member and rotated the admin token. Before the files were copied, further runs moved a second member and added two sites, each with exit 0. Two old machines could then form a second controller.

**Cause.** Any failure to get the status passed for a cluster that does not run, and that passed for leave to do anything.

**Fix.** Without a status, a change of sites or members is refused. `--unchecked` is the operator's word in its place, since a cluster may be edited before its first start, or have lost all its members. It does not override a 401, which shows a running member that lacks the last file. Tokens, certificates and revocations need no status, so a break-in can always be answered.

**Elsewhere.** The controller's check of a new site already refuses without a status. The check for an old folder still passes in silence, as the nodes make it again.

**Left.** `init` cannot see a new machine behind an unchanged host, so `--revoke` of two members counts as no move. The manual says to replace one in each run.

**Cost.** A flag. **Test.** `TestInitRefusesAStepThatNoMemberVouchesFor`.

**The first fix missed `--remove-store`,** whose guard was added beside it. An independent tester of the fixes removed two running stores after a rotation of the token, and 128 cells closed at the next restart. A removal that is no revocation now needs a status too (`TestInitRemovesNoStoreThatNoMemberVouchesFor`).
