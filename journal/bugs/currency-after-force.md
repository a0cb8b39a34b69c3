# After a force, the default currency could be named twice

**Found by** an independent tester of the recorded bugs.

**How it showed.** `KES` was named while cell 0's spare was down, and the cell was then forced onto that spare. `UGX` got 200. Transfers between default accounts were returned both ways, for good.

**Cause.** Cell 0 decided by its own state alone, and a cell that had another name told nobody.

## Options

- Have a cell reject a notice of another name. That fails if the lost name had reached only some cells: the rest take the new one first.
- Always ask every cell first. Then one closed cell stops any naming, which the released manual allows.
- Ask first only if cell 0 may have lost a write. Chosen.

## Fix

`Stamp.Rewound` tells a Machine that its cell has been forced, or restored, since a backup may be of a forced cell. The wallet then stores the name as proposed, and asks all 255 others. It takes the first name that one has, or else the proposed one, and sends the usual notices.
A home that was given up cannot slip the lost name in after a cell has answered, because the outbox passes its older messages over. A question that is itself passed over, after a second force, is asked again.
The gateway answers 409 if another name came back, and 504 while that is undecided.

**Cost.** Such a naming takes one more round, and needs every cell. A store of the release before leaves a question waiting, and cannot open cell 0 while a name is proposed, so the changelog says to finish the upgrade first.

**Tests.** `TestTheDefaultCurrencyIsNamedOnceDespiteAForce`, `TestALostNameThatNoCellHadHeardStaysLost`, `TestAQuestionThatWasPassedOverIsAskedAgain`, `TestANamingSucceedsOnlyOnceItsNameIsTaken`, and the tester's script.

## A second force

A cell could answer that it had no name, and then learn the lost one from a transfer, whose sender a second force gave up before it was asked. Cell 0 took the new name, and the two stayed apart for good.

An answer is now a promise, as in Paxos: the cell stores an empty record, which an earlier store reads as no name, and then takes a name only from a notice. Meanwhile default accounts pay each other as ever. A transfer whose ending turns on the name waits for the notice.
A further force can lose the promise too, and no stored rule outlasts that. So a notice also overrules any other name, and a repeat of the naming always brings the cells together, even those that 7952cbfe has left apart.

**Cost.** If a force loses that notice, such a transfer holds up its two cells' messages, as `messages_stalled` shows, until the cell [asks for it](#a-read-showed-no-name).

**Tests.** `TestTheDefaultCurrencyIsNamedOnceDespiteASecondForce`, `TestMoneyThatOutrunsTheNameWaitsAtACellThatWasAsked`, `TestANoticeOverrulesANameThatAForceHasBroughtBack`.

### That fix could stop cell 0's transfers

**Found by** an independent tester of the fix, who killed a store during a restored cluster's first naming: 157 of 2,007 transfers stayed pending for good. It was never released.
A transfer from cell 0 waited for the notice that was behind it in the same queue. I had thought only of third cells. A cell now takes the name from any new message of cell 0's, so nothing in that queue ever waits, and every notice arrives (`TestMoneyFromTheNamingCellDoesNotWaitForTheNoticeBehindIt`).

Another tester read that the true name got 409 while a wrong one was only proposed. Such a naming now waits for the decision.

## A read showed no name

That was so until a transfer or a naming reached the forced cell. The name is one of the writes that the operator gave up, and no second one can follow from it. These cures were worked through in the code, and at first all were refused:

| Option | Why not |
|---|---|
| The `GET`, or the forced cell by itself, asks the others by a message | A store of 7952cbfe leaves a question waiting, with every transfer behind it. In an upgrade, a read or a force would stop payments, in every cluster that has no name |
| Ask by a batch that has no message | The store tells progress by the rows that an acknowledgement changes, so it would report a stall. A stored answer would make an empty cell unfit for a restore |
| Refuse the read in a forced cell with no name | Most clusters never give one, and would be refused for ever |

The second was then built, with both objections met. The answer is not stored, so each new home of a forced cell with no name asks again. The store also takes a fall in `Pending` for progress.
A store of 7952cbfe takes such a **probe** for a batch that it cannot read, and its empty acknowledgement ends the probe, so no payment waits.

Cell 0 asks all, and takes the name as it would from a transfer. Any other cell asks cell 0, and is sent an ordinary notice: to take the name from the answer would let a home that was given up break the promise above.
Cell 0 also tells all once it has its name back, for a forced cell that asked too soon.

**Cost.** In a cluster with no name, each move of a cell that was ever forced makes one empty entry at cell 0, or for cell 0 one at every other. Probes count among `pending_transfers`. `cellgate.ForceAware` is new.

**Left.** For a round trip or two after the force, a read shows no name. A cell whose probes met only stores of 7952cbfe waits for a transfer, a naming or its next move.

**Tests.** `TestAForcedCellGetsTheDefaultCurrencysNameBackByItself`, three more in `lostname_test.go`, and `TestAMachineHearsOfAForceAndSettlesWhatItHasNotStored`.
In the tester's script cell 0 showed no name after the force. It now shows `KES`, as does cell 9 when that is forced instead.
