# A node on a forked file took no revocations

**Found by** a reader of this journal, from [what an earlier fix had left](withdrawn-comes-back.md#what-is-left). A test then showed it.

**How it showed.** A store started on an empty disk, with a file from an old copy of `init`'s folder. It went on letting in a gateway's key that the cluster had revoked, and such a key can write any account.

**Cause.** A member or store refused every list that forked from its own file, so that a fork would not spread. That takes its own file for the true one.

| Option | Verdict |
|---|---|
| Heed every fork, as a gateway does | One wrong file could end the present token everywhere. |
| Heed forks after a start on an empty disk | Every node began so, and a running node can be given a fork too. |
| Heed a fork that three members have passed on | Chosen. It is in force at most members already, so nothing spreads. |

**Left.** Such a node that hears fewer than three members keeps to its file. `status` names it.

**Cost.** A few lists in memory, and no new message. **Test.** `TestAStoreOnAForkedFileHeedsWhatMostMembersHaveWithdrawn`.
