# A store that went back a release could outrun its own lease

**Found by** the author of [the longer leases](storm-sustains-itself.md#the-fix), by reading. It was never released, and no stale read was ever seen.

**Cause.** A process that starts assumes that its predecessor has just made the longest promise. For 7952cbfe that is 400 ms, and ours can last 1.2 s.

**How far it reached.** Less far than we had written. A restarted standby is a log source only once the home has sealed too, which ends the lease. So it took a force, or a second process under the home's name, within a second of the standby's end.

| Option | Verdict |
|---|---|
| A stop outwaits its leases | Not enough for a kill |
| The leader waits 1.2 s for a new process | The leader may be of the old release too |
| No long leases | Two thirds of a storm's time-outs were reads without one |
| The standby counts 400 ms from its answer, and adds its own wait to the grant | It covers only the way out, and makes a safety rule subtler. Not built |
| A file that delays the old program | It honours none |
| **A folder that the old program refuses** | Kept |

**Fix.** A standby promises over 400 ms only while `node.json` durably has format 3. It writes that once homes have asked for a second, and takes it back 1.2 s after its last long promise: at a stop, after 10 s of quiet, or as the next process starts.

On processes, with round trips tripled, 7952cbfe refused a killed store's folder. It ran on that folder after this program had been started and stopped, and a store that was only stopped left format 2.

**Cost.** Long leases begin a second later. A stop in an overload takes 1.2 s more. Going back after a kill in an overload takes one more start and stop.
The mark cannot guard another folder. But 7952cbfe does not fence a force after [a change of folder](force-after-replace-two-homes.md) in any case.

**Tests.** `TestAFolderIsMarkedWhileALongLeaseIsOut` and the two beside it, `TestTheMarkOfLongLeasesIsALaterFormatUntilItIsTakenAway`, and the trace `lease-unmarked`.
