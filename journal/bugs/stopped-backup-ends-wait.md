# Stopping or replacing the backup reopened cells on old folders

Every member and store went back to folders that lacked an acknowledged deposit in each of 48 accounts, while the archive, on MinIO, hung.
Cells rightly [waited for the backup](../unproven-foundings.md#the-backup-as-a-witness). Then `backup stop --force` opened them within a second, and all 48 lacked their deposit.
So did `backup start` in a new place. Neither warned of that, and both are what an operator tries when a bucket is down.

The wait was only for a running backup, and for the archive that the setting named now. Marks that had been read stayed in memory, so a
change after the reading lost them only at the next founding. There, only a gateway's later epochs still kept the cells closed.

| Option | Verdict |
|---|---|
| Warn in both commands | No. A warning about the backup is no consent to lose writes, and `recover` exists for that. |
| Keep the founding's setting in the state | Not built. It needs a new field, and so the cluster's version. |
| Refuse only while the archive is unread | Not enough: the next founding would forget what was read. |
| **Refuse while cells are unconfirmed and a pair may be on old folders** | Chosen. It costs a few seconds after a sound power cut. The same archive may still be given another URL or retention. |

The model `spec/founding/archive.go` loses a write without `witnessStays`. A leader of an earlier release does not know the rule.

**Test.** `TestNoChangeOfTheBackupEndsTheWaitForIt`.
