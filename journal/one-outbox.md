# appkit on the wallet's outbox

Messaging was written twice. The wallet's became package `outbox`, since it had backlogs and the rules for a force.

**One outbox message is all that an entry sends to one cell.** One for each `Send` would be simpler, but a function may send tens of thousands of tiny messages within its 256 KiB,
and at about 100 bytes of rows each they could pass an entry's limit. So the kit keeps one thing of its own: how far it has got within a group that takes several entries.

**Large messages.** The outbox kept its last 1,024 messages in memory, and a failover read them all. With the kit's sizes that could be 256 MiB. A message now counts once more for each KiB, which changes nothing for the wallet.

**The released layout.** Opening a machine cannot write, and an archive can bring old rows at any time.

| Option | Verdict |
|---|---|
| Convert the rows in the store's migration | The store would have to know the kit, and restores would need it too |
| Convert a queue in the cell's first writes | Up to 25,000 groups, which new messages must not overtake |
| **Drain each old queue as it is, in the outbox's own batches** | Chosen. The old cursor stays as a floor at the receiver |

`TestGroupsThatTheThirdReleaseLeftAreDeliveredOnceAndFirst` opens a state that 37f6551 wrote. In a lab, 37f6551's cards example was left with 60 payments held up.
This program delivered each once, from the folders and again from an archive.
