# A gateway's own second attempt changed the answer

Three faults of ee73f9b, the first known from its checker and the others from an independent tester of recorded histories.

## A false `Cellgate-Epoch`

When a stamped write's epoch ended, the gateway asked the next home for the key's result, and gave it under the stamped epoch. Another call with that key may have made the result later. The tester saw it 30 times in 20 runs.

| Option | Outcome |
|---|---|
| Name the epoch that answered | True, but a stamped request would get 200 in another epoch |
| Always `outcome_unknown` | True, but stamped writes that were applied would fail in every planned move |
| Store the epoch with each key | A new layout for every application, which ee73f9b could not read after a failover |
| **Ask the log** | Chosen |

The home notes the keys that the inquiry reads, and looks for them in the entries of later epochs. If none changes them, the result was there when the stamped epoch ended, and the reply says `Predates`.
Otherwise, or past 1 MiB of log, or from a store of ee73f9b, the gateway waits for the first attempt's own reply and then says `outcome_unknown`. Only inquiries pay.

Tests: `TestAnInquirySaysWhetherItsResultPredatesTheNextEpoch`, the trace `stamp`, and the simulator's rule that no write is served in an epoch before its entry's.

A reader found one more case. A plan's entries carry its epoch N, also those of early writes that are served in N+2. If the refusal of a twin stamped N was lost, the log vouched for that result in N.
The gateway now takes the log's word for a move's epoch only if the answer shows that the plan was given up. So a write that was served jointly gets `outcome_unknown` if its own reply is lost. The last case of the trace `stamp` shows it.

## A false `unknown_epoch`

Every question to a pair had one id, so a long-delayed answer counted as news. The tester only read this. The id now has the time of asking (`TestALateAnswerFromThePairDoesNotRefuseALaterStamp`).

## A resent import or open

A resent import found its own accounts, and reported them as `existing`. It now has a nonce, under which the cell keeps how many it opened: one small record for each import.
A nonce beside each account would have doubled an import's records. The nonce travels in `Request.Annex`, since a store of ee73f9b refuses a longer command.

A resent open gave 201 with the present balance, and now gives its first result. Tests: `TestAResentImportSaysWhatItOpened`, `TestOpenIsCreatedOnlyForItsOwnResend`.

A resent payment is still marked `Idempotent-Replayed`, as the API says. Hiding that would take a nonce stored with every key.
