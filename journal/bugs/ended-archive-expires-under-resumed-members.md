# An ended archive's cuts could still expire

**Found by** a reviewer, who was a model, among the losses that [the journal](../backup-expiry.md#what-is-left) admitted.

**Cause.** Expiry needs an operator's consent for the members' present history. Members that are resumed from images of their memory keep that history, and b12e7723 asks for no consent. Nothing told the archive of a `stop`.

| Option | Verdict |
|---|---|
| Withdraw the consent | A start by another path to the same place would lose its own, and b12e7723 does not read it |
| Have the leader mark the end, and keep trying | That took [five rounds](ended-archive-reopened.md), and the consent now covers what it was for |
| **The command writes the mark, once** | Chosen. Every release honours it, and a later start overrules it |

**Fix.** `backup stop`, and a `backup start` elsewhere, mark the archive that they end. If that is out of reach they say so.

**What is left.** An archive that was out of reach then has only the consent. Nothing that resumed members can read tells them of the end.

**Test:** `TestAnEndedArchiveRefusesToExpireUnderItsLastSetting`.
