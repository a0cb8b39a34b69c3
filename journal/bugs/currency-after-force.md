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

**Left.** Until a naming or a transfer reaches it, cell 0 shows no name, as it shows none of the other writes that the force lost. A name is missed if a second force takes it from the only cell that had it, after that has passed it to one that has already answered.

**Tests.** `TestTheDefaultCurrencyIsNamedOnceDespiteAForce`, `TestALostNameThatNoCellHadHeardStaysLost`, `TestAQuestionThatWasPassedOverIsAskedAgain`, `TestANamingSucceedsOnlyOnceItsNameIsTaken`, and the tester's script.
