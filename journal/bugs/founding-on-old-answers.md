# A history was founded on answers that were seconds old

One of 2,000 fresh seeds of `TestDamagedFills` on b875b3a found it; it came with [histories](../histories.md), and was never released.

With b down, e restarted and could not join, being cut off from c. The other three went on committing. Then c lost its disk, and b and c started.
e founded a history with them at once, on its own log: it held answers from a and d, whose logs had been equal to its own. Two cells' later records were lost.
The stores' epochs showed that, so no write was lost, but those cells waited for `recover`.

## Cause

The fourth answer is meant to cover one spoilt disk. A running member answers once in a boot, so its answer could be older than the loss.

Asking what else could defeat that answer gave a second cause. A founder that heard of a better log waited 1.5 s for its member to offer, and then used its own.
A running member that hears too few others never offers, so the answer was heard and ignored.

## Options

| Option | Result |
|---|---|
| Refresh answers all the time | Not built. A joining member fetches a log that covers three answers, and could stay behind them for ever. |
| Forget running members' answers whenever a peer boots | Not built. A booting member's answer goes stale too, if it joins. A peer in a crash loop would starve a join. And the second answer would come with no new token, so an ack that is still on its way could complete a quorum after it. |
| Before an offer, ask everyone again under a new nonce, unless every taker's boot was known when they were last asked | Chosen. A join is untouched, and to its peers the new nonce is a new boot, so the boot rule's argument applies as it stands and no packet changes. |

For the second cause the founder now fetches the better log and seeds the history with it. If none arrives in 4 s it goes on with the members whose logs are no better than its own, since those three hold all that was committed unless a disk is spoilt.
My first version still let only the best of the three offer, and made no progress in 8 of 8 seeds of the new test: the one member that heard a fourth was not the best.

A tester of this fix then lost a hold and a move through those 4 s: one of the three had an empty folder, and the better log lay behind a link that lost large packets. The founder had the evidence and ignored it.
It now goes on without the log only if three of the logs are not empty, and its seed holds all that the better one knows to be committed. With sound disks both always hold, so it never waits for nothing.

That wait then had no end: an answer was kept for the whole boot, so four live members waited for a dead one's log until an operator restarted one. A founder now asks everyone again once
that member has sent nothing for 10 s. It still needs four answers, so this is the founding that it would have made had the member died first. Asking again on a timer was rejected by argument, as it voids a log that is slowly on its way.

`spec/founding/seed.go` models one entry, one lost disk and answers held for any time: 36,120 states, sound. It fails without the new asking, and without the fourth answer.

## Cost

A founding takes one or two more round trips, 0.1 to 0.2 s. It takes 4 s more if the best log's member answers and then dies, or cannot send its log.

What remains is an old folder that lacks only the last entry, whose commit the better log's disk had not yet noted, while no link carries that log. The cell of that record then waits for `recover`.

## Tests

`TestAnswersFromBeforeADiskWasLostFoundNothing` and `TestAFounderTakesTheBetterLogOfAMemberThatCannotOffer` each fail all 8 seeds on be58afb, and `TestAFounderWaitsForALogThatItKnowsItNeeds` all 16 without its rule. `TestFoundersGoOnOnceTheMemberWhoseLogTheyAwaitHasDied` fails without the 10 s. `TestAFoundingOnOldAnswersLosesNoRecord` replays the first seed.
