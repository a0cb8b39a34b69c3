# Transfers waited while one link was cut

**How we knew.** Seed 7300541 of `TestSeeds` failed at 6b9ab6f2. With the link between two homes' sites cut, both cells took writes, but a transfer between them was not credited within 30 s. Nothing was lost.

**The cause.** A run of batches that gets no acknowledgement is sent again through a third site. 7399510b made that wait for four times the usual acknowledgement, to [spare full stores](../surges.md).
It counted from the run's *last* batch, and each new transfer adds one. So under steady traffic the retry was put off until the run was full. A trace showed no retry, 27 s after it was due, with a batch leaving every few tenths of a second.
The tests had lost single batches, and then the next one's acknowledgement ends the run.

**The fix.** The fixed and the measured time-out are now one deadline. It counts from the run's start, or from when it last settled a message. Its effect on a surge was not timed apart.

**Test:** `TestNewMessagesDoNotPutOffTheRetryOfARunThatIsLost`. Without the fix, 1 message of 201 arrives.

Our first version of that test passed without the fix. It used the rig's dead relay, which the rig never chose. So `TestBatchesGoRoundADeadRelayAndKeepToThatWay` had tested no detour either, and now does.
