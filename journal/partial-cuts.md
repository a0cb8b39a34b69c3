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

## A second restore forgot the first

A restore gave a time of loss only to the cells that its own cut had lost. So a sound restore of a cluster that came from a partial cut erased it, and `resend` left a payee 120 for a transfer of 60 (`TestResendPaysOnceAfterARestoreOfARestoredPartialCut`, on three labs in a row).

| Option | Verdict |
|---|---|
| Refuse a backup until `resend` has finished | Nothing can tell that it has, and the cluster would run with no backup |
| Note the lost cells in the new archive | A second `backup start` would have to copy the note |
| **Keep it in the cell** | Every mark of a cut had it already. A snapshot now has it too, for a cell that has marked nothing since. A restore keeps the earliest |

The model showed that this is not enough when the second cut is partial too. A search of the real wallets, with a partial cut at each step of `resend`, found two more cases:

| What was torn again | Result | Now |
|---|---|---|
| The repeated debit is lost, which leaves two stray credits | One key withdrew only one: paid twice | A key for each |
| The repeated credit is lost, and the stray is over an hour and a page older | Not found, so deposited again: paid twice | The search goes back to the loss |
| The stray was withdrawn after a decline, and a later credit is lost | The stray was counted: not paid | Its withdrawal is looked up |
| The stray's fee was withdrawn, and the stray must now stand | The fee was not paid | It is deposited again |
| A correction of `resend`'s own | Not paid, or paid twice | They are mended as requests are |

`TestATransferIsMadeOnceThoughRestoresInterruptResend` is that search, two further restores deep.

## A cell with no snapshot

A lost cell has none if it closed before the backup began, if its log had just begun again, or if an object of its has gone missing. That stopped partial cuts too.
Such a cell now goes back to its part in the last cut that has one. The model and the simulator already allow any prefix of its log, the empty one too. With no such part, the cut is written without the cell.

| What does a restore do with a cell that its cut lacks? | Verdict |
|---|---|
| Open it empty, with a warning | Callers would be told that its accounts do not exist |
| Refuse the cut | The other 255 cells' writes could still not be restored |
| Leave it closed for good | `resend` and `backup start` need every cell |
| **Leave it closed, and exit with 4** | `--give-up` with the cells' numbers then opens them empty. `export` leaves them out, and also exits with 4 |

Partial cuts so need no sound one before them. A new keeper reads the newest, since after a restart of all members nothing else may tell where a lost cell's log is. It also audits that cut as it does the sound one.

## A test by someone else

The search above never took a cell back to before the last restore, as `--give-up` does, and never let a correction lose its cause. With those added to the real wallets, `resend` ended with no `lost` finding and a wrong balance:

| What happened | Result | Now |
|---|---|---|
| A lost credit was deposited, and the payer's cell was then given up | The repeated transfer left 120 for 60 | The deposit stands, and later credits are strays |
| The same, and the request is not made again | The deposit stayed | It is withdrawn, and a later one has a new key |
| A retry was declined, `resend` paid under its own key, and a partial cut then lost both keys | The caller's key paid too: 120 for 60 | The credit of a correction that has no debit is withdrawn |
| A stray's fee was withdrawn, and the stray was then lost | The fee was withdrawn again | Both go by the fee's own entry |

The model has the first two. The tests of all four are in `wallet/resendagain_test.go`. After a partial cut, `restore` also advised `export in-flight --at`, which gives the last sound cut's transfers.

These held:

- A payment of three legs, in both modes and with a payee closed, through a partial cut at each step of `resend`. Nobody had too much. That is one further restore deep, and two for most cases of `each`.
- A lab on SeaweedFS whose cut lacked 25 cells, cell 0 among them, with inherited history. Six wrong lists for `--give-up` changed nothing, and five tables' exports exited with 4. The restore was killed three times, and the one with `--give-up` five times. After a backup and a sound restore of that, `resend` was killed five times and then given its file twice. 41 transfers to and from an emptied cell were each paid once.
- The three lab tests of 7592ff96 passed five times each under the race detector.
- In the keeper's simulated world, beside a cell that was lost, never archived or had lost its snapshot, partial cuts went on through two restarts of all members. Sound ones returned with the cell. Nothing expired in those runs, so expiry beside an absent cell is untested.
- An archive that 068a7675 or b12e7723 wrote exports the same rows, and restores whole.

The tests' `restoreCut` had come to skip any cell that a cut lacked, so it would have passed one that was dropped wrongly. A test must now name those cells.

068a7675 panics on `restore --partial` or `export --partial` of a cut that lacks a cell, before it changes anything. To make it refuse, such a manifest would need a format that it takes for damage, which is code only for an old program. b12e7723 has no `--partial`, and says that it finds no cut.

## Left

- `restore` does not list the torn transfers one by one, and one whose request no caller has stays torn. That needs a comparison of ledgers, which only the application can make.
- A cell never forgets a loss. After any later restore, `resend` reads the ledgers of that cell's payees back to then, which for a large merchant is slow.
- A missing object of a lost cell spoils its snapshot for good, so partial cuts lack that cell even if the object is put back, or the last sound cut did not need it.
- `--give-up` reads the archive again, so that must be kept until then.
- Only the newest partial cut can be chosen.
