# A lasting record of operators' actions

**Problem.** Operators' changes shared a ring of 8,192 events with moves. Restarting one store makes about 1,020, so one rolling upgrade emptied the ring of them. An import of 900 billion left no event at all, since it goes to gateways and never meets the controller.

**Changes.** The state has a second list, of 2,048 actions, which only actions push out. With the longest names and reasons both lists still fit in one 8 MiB message, which is how a snapshot travels; a test holds that. It is filled only from version 2, starting from what the ring still has, so members on b12e7723 keep the same state.

**Imports.** None of these was measured; they were judged by what each misses.

| Option | Verdict |
|---|---|
| The command alone writes a note | It knows who and which file, and writes ahead, but `curl` passes it by. Kept, as one half |
| A gateway waits for the controller to commit before each import | Misses nothing, but puts the controller on a request's path, and gateways may not write to it |
| Each cell keeps a count in its state | Exact, but a new table in the wallet, and nothing for other applications. The ledgers' `opening` entries are that record already |
| Gateways count the admin token's writes in the report that they send each second | The other half. It serves any application, and costs other requests one comparison |

Reports are summed by routers and never acknowledged. So a tally is named by endpoint and minute, which sums can keep, and is repeated for an hour. The state keeps the highest figures, so a repeat or a new leader adds nothing twice. A tally for each gateway would have made 64 lines of one import.
At first a restarted gateway counted under the same minute, and a lab's one later request vanished beneath the 205 before it. So a gateway's first tally now begins at the second of its start.

**What it misses.** Reports went only through the site's collector: with that member killed, a lab recorded 205 of 257 requests, and a gateway that then stopped took the rest with it. Now a report with tallies goes to every member while the collector is out of reach, and a stopping gateway stays for 5 s after its last such write. One stand-in would be fewer messages, but it may be down too, and gateways would have to agree on it. A gateway that crashes before the leader has heard, or is unheard for an hour, leaves only its log line and the ledger's entries. One that stops within the minute can make that minute's figures too low, so they say "at least". The list goes back with the members' folders, and is no proof against whoever holds those or the admin token.

## What the record can miss

- The record has each `cellgate import`, with its file, accounts and total as it begins, and its outcome unless it is interrupted. If no leader takes the note, the command warns and goes on.
- It has each minute's writes with the admin token by endpoint, with the balances that imports asked for, over all currencies. Retries and accounts that exist count too. `--follow` and plain `events` show only the minute's first figures.
- A gateway repeats its report for an hour, and stops no sooner than 5 s after such a write. If the leader still does not hear, the write is only in the gateway's log.
- Until `upgrade finalize`, moves still push actions out, and gateways' writes are not recorded.
