# Transfers waited while one link was cut

**How we knew.** Seed 7300541 of `TestSeeds` failed at 6b9ab6f2. With the link between two homes' sites cut, both cells took writes, but a transfer between them was not credited within 30 s. Nothing was lost.

**The cause.** A run of batches that gets no acknowledgement is sent again through a third site. 7399510b made that wait for four times the usual acknowledgement, to [spare full stores](../surges.md).
It counted from the run's *last* batch, and each new transfer adds one. So under steady traffic the retry was put off until the run was full. A trace showed no retry, 27 s after it was due, with a batch leaving every few tenths of a second.
The tests had lost single batches, and then the next one's acknowledgement ends the run.

**The fix.** The fixed and the measured time-out are now one deadline. It counts from the run's start, or from when it last settled a message. Its effect on a surge was not timed apart.

**Test:** `TestNewMessagesDoNotPutOffTheRetryOfARunThatIsLost`. Without the fix, 1 message of 201 arrives.

Our first version of that test passed without the fix. It used the rig's dead relay, which the rig never chose. So `TestBatchesGoRoundADeadRelayAndKeepToThatWay` had tested no detour either, and now does.

## Two links

A tester partitioned a from c, and e from c. Every cell served, but the 26 cells with copies at a, e and c credited nobody at home in c until the heal. A retry went only through the sender's own standby and spare.
Every fourth try now goes through the payee's standby, which must reach its home (3d15cb8c). In a lab, all 254 transfers then completed. Finding that way takes 4.5 s, and it is kept for only 5, so such transfers stay slow.

**Test:** `TestBatchesReachAHomeThatOnlyItsOwnStandbyReaches`.
