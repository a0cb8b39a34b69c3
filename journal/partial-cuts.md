# Partial cuts

## The problem

While a closed cell has no home, [no sound cut may exist](bugs/backup-closed-cell.md#without-its-home-no-cut-can-be-shown-to-be-sound). A pair that is lost for a day so left every cell's writes of that day in the archive, with no way to restore them.
A second disaster would have lost them all, to spare a tenth of the cells the loss of a second.

## The design

The keeper goes on checking cuts of the cells that keep up, and writes those manifests in a folder of their own. Each lost cell gets a standstill at the end of its archived log, for which nobody has vouched. So the checker and the reader did not change.
To restore one is a force, and needs `--partial`.

| Question | Options | Chosen |
|---|---|---|
| Which cut does a plain `restore` take? | The partial one loses less, but can make money without anyone having said so. To refuse would stop a script, even after a stall of 6 s | The sound one, with a note |
| Where do the manifests lie? | Among the others, every reader, feed and retention would need to pass over them | Apart, and they expire with the sound cuts around them |
| When do they begin? | The first plan had 30 s, which a second disaster would lose | After 5 s with no sound cut, for cells that are five cuts behind the foremost. Slow storage holds all back alike, and so makes none |
| Above which epoch do the cells go on? | The record's needs the leader, and is in doubt after a founding, just when cells are stuck. The receivers' cursors are the application's | The archive's latest, and 2^36 more. That is 65,536 leaps, and costs each later message's id about five bytes |

The epoch matters: a lost cell may have failed over after its last upload. With the usual origin, its new transfers are taken for old ones, and vanish. `spec/partial` shows that, and so did 8 of the simulator's seeds.
There, every eighth cut is restored with one cell cut short. The real wallets then drain their outboxes, and must carry a new transfer between that cell and each other.

A lost cell's machine is told that it was forced, since it may lack the default currency's name. A standstill that the leader cannot confirm counts as lost too.

## On real processes

`TestWritesBesideALostPairAreRestoredFromAPartialCut` kills two of five stores under eight callers. In one run `verify` then gave its twenty first problems, all about torn transfers of lost cells, and the total was short by 20 of 2,000,000,000.
So the tearing is real, and usual under load. A deposit from after the loss was restored, and new transfers to and from every lost account arrived.

## `resend` paid twice

It repeated a lost debit whose credit the cut had, and only the manual warned of that. A debit whose credit was lost left its payee short with no word, and with a fee it stopped every run.

| Option | Verdict |
|---|---|
| Refuse to run after a partial restore | Every other lost write would stay lost |
| Skip a payment whose credit is there | The payer keeps the money, and the key stays free for a caller's retry |
| Compare the ledgers after every restore | Each payee's would be read back an hour, for nothing |
| Have the in-flight export name the lost cells | That file can be left out |
| **Ask the cells** | Each lost one keeps the time at which its archive ends, and `resend` compares only what touches those |

It sends the request as usual, and then withdraws the stray credit or deposits the missing one. `TestEveryBalanceComesBackAfterAPartialRestore` does so for random trades with fees, refunds and tenants.
A credit counts as missing if the payee's ledger lacks it back to an hour before the debit. A fee has no status, and the leg of an `all` payment may be made again by itself, so a deposit could pay those twice. They are only listed.

## Left

- `restore` does not list the torn transfers one by one, and one whose request no caller has stays torn.
- A restore of the restored cluster forgets which cells were lost. If it comes before `resend` has finished, restore the partial cut again.
- A cell with no snapshot in the archive holds back partial cuts too. Its part in the last sound cut could stand in.
- Only the newest can be chosen, and the audit reads only what sound cuts need. An object that is lost after a partial cut's check shows once the cell is back.
