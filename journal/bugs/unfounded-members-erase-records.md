# Members on empty folders erase the records of those that return one by one

**Found by** an independent tester of the fixes.

**How it showed.** Every machine started without its volume, and nobody ran `found`. Each node was then restarted on its true folder, 6 s apart. All cells stayed closed until `recover`, and the backup was off afterwards. No write was lost.

**Cause.** Only the first records await the operator's word. Empty members still begin a history, and a member that boots joins the running history as if it had no disk.

| Option | Verdict |
|---|---|
| A member with an incarnation refuses a history without one | No use: empty members take the incarnation from the first true node that greets them |
| Empty members leave their history as soon as one true log greets them | Not built. That log may be behind, and would replace four better ones |
| A member with a committed command joins no history without any, and an empty log is a founding's last choice | Modelled and built, and not kept |

That last passed its model and tests. But an independent tester let one site die first, and left each node down for 6 s. That site's two stale logs then seeded the founding, and 171 cells lost writes, where they had only stayed closed.
The model had taken all true logs for equal. [The leap that loses the writes](stale-site-reopens.md) must be mended first.

**Fix.** **None yet.** The remedy now says to stop every member first, and `recover` warns of the backup's setting.

**Cost.** None.

**Tests.** `TestTrueFoldersThatReturnOneByOneKeepTheirRecords` is expected to fail.
