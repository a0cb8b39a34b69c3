# A sound transfer was returned as `currency_mismatch`

A tester killed two stores of a lab, named the default currency `KES`, and paid 200 times from default accounts, which by then read `KES`, to accounts that stated `KES` in the closed cells.
When the stores came back, 62 of the 200 were returned. The money and cell 0's notice had both been waiting, and where the money came first the receiver compared `KES` with no name.

| Option | Verdict |
|---|---|
| The receiver leaves such a message for later | It cannot know that a name will ever come, and the message holds up those behind it |
| Each message has the resolved name | Every plain transfer grows, in the log and the state, and one that states `KES` still finds a default payee with no name |
| **Each batch ends with the name that its sender knows** | Chosen. It costs 1 to 13 bytes for each batch, and nothing stored |

The receiver learns the name before it judges the batch. A transfer can still be returned if neither cell has heard, but then neither default account has ever read `KES`.
Cell 0 keeps the name back until its entry is applied, or a name that a failover lost would spread (`TestANameThatMayYetBeLostIsNotPassedOn`). Other cells only ever hear a final one.

It also narrows the limit under a force. A cell that lost the name gets it back with its next transfer. If two names do get given, a default account of one is no longer credited from the other.
