# A leap on a wrong wall clock reused an epoch

**Found by** the project's own review of ee73f9b, which listed it as not covered.

**How it showed.** Members leap, only one site's stores see it, and the members go back to a backup while that site is away. Only the leader's clock put the second leap above the first. On a slow clock, or for years after one leap on a fast one,
the lost record could equal the live one or displace it.

**Cause.** Nothing that the second leader could reach recorded the first leap.

**Fix.** The leader reserves the epoch before it uses it, on the disks of every store outside one site. A store accepts only a higher reservation than its last. Two such sets share a store, so the later leap is the higher, as with ballots in Paxos.
A reservation names its history, so a beat that shows it was also sent after the old history had ended. That replaced a rule on the age of reports. Followers send the request too, for a leader that does not reach every store.

| Option | Why not |
|---|---|
| Make the leap's record a function of what the stores hold, so that a repeat is identical | Two backups can leap from different records |
| Leap twice, the second time once all have the first | The first records can still be rivals in one epoch |
| Have a store refuse every record below its reservation | A dead history's late request would fence the live one's records, and cells that must wait could stop serving |

These were rejected by argument.

**A race that it also closed.** A lost promotion can survive in a member that was left behind, and reach its pair between their reports and the leap. That was only made unlikely, by a wait of 3 s.
Leaping from the promotion instead is no safer, since the lost record may be the plan's abandonment. So the leader now has such a plan's pair *halt*: they take no record short of the leap. It asks only when nothing else holds the leap up.

**Cost.** One more round trip and sync before a leap or a first boot (20 ms in the traces), one small file in each store's folder, and a new message. Stores of ee73f9b ignore it, so a leap waits for their upgrade.

**Tests.** `TestASecondLeapFromOneBackupPassesTheFirst`, now with the clock set back three years; `TestALostPromotionCannotOvertakeTheLeap`; `TestEachLeapPassesEveryEarlierOne` in `spec/founding`; `TestRestoredMembers`, which aims at it.
No drill shows it, since a lab's processes share one wall clock.

**What a tester of the change found.** A leap of ee73f9b that only one site saw was reserved nowhere, and outranked the new leap when that site returned. No write was lost, but a cell closed. So where no store has any reservation,
the first goes to 2^52, above any clock that ee73f9b believed (`TestTheFirstLeapPassesAnyThatWasNotReserved`). Reading the clock once more would have kept smaller epochs, and the old fault with them.
Each batch of cells that leapt also raised the reservation for the rest, which a second missing site could then strand. Only cells that have yet to leap now count (`TestACellThatLeapsLaterNeedsNoSecondReservation`).
