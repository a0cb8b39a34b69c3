# A read was served in an epoch that had ended

**Found** by an independent reader of [joint service](joint-epoch-unknown.md), who suspected a stale read. It was shown in a trace, and not on processes.

**How it showed.** A read stamped with a plan's epoch N waited for an outgoing store's answer as the plan opened. It was then answered in N, with a write that had been served in N+2.
So the data was too new for its epoch. It was never too old: a waiting read is answered only after a later probe, by every store that could have sealed.

**Cause.** The fence checks a read as it arrives, and a home outlasts its epoch. The Ack that commits a write usually releases earlier reads first. But an opening lets the standby's old Acks commit alone,
and between any two epochs of one pair a late Ack commits without confirming a read.

| Option | Verdict |
|---|---|
| Answer such reads as the record comes | Unsafe: nothing has yet shown that the copy was home when they arrived |
| Keep the state of the old epoch for them | A snapshot for each change of epoch, to save one retry |
| **Refuse them as stale when the record comes** | Chosen. The fence would have done so, had they come a moment later |

**Cost.** A read that has no lease as its epoch ends is sent again by its gateway, or gets `stale_epoch` if it was stamped. Nothing on a request's path.

**Tests.** The trace `joint-read-outlived`, which the mutant `stale-waiting-read` fails. The simulator now fails a read whose state has an entry of a later epoch.
