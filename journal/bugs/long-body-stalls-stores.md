# With appkit, a long body under a used key stalled stores

**Found by** an independent tester of the clients, on the cards example. It came with 8390bc0, which sent [bodies that are too long](oversize-body-fills-gateway.md) to their cells. No release had it.

**How it showed.** Four callers sent 1 MB of objects, nested 9,000 deep and out of alphabetical order, under a key that had a result. Most cells were failed over, and other callers got 504.

**Cause.** The store made the body's fingerprint, on its worker. The library that sorts members copies an unsorted object at every level, so that took 0.6 s. The gateway then sent the request on to the next home.

| Option | Verdict |
|---|---|
| Refuse long bodies at the gateway again | Brings back 400 for the repeat of an applied write |
| Bound the depth, or charge by size | One more constant, and stores would still work for what is refused |
| Sort in one pass at the store | A flat megabyte would then cost it a tree of half a million nodes |
| **Make the fingerprint at the gateway, in one pass** | Chosen. A body that is too long stays there, and its cell gets 32 bytes |

The tester's case, for 20 s on two cores:

| | Before | After |
|---|---|---|
| Cells whose epoch changed | 231 | 0 |
| Other callers served, and failed | 195 and 60 | 2,443 and 0 |
| The slowest of them | 5.03 s | 0.38 s |
| Long bodies refused with 400 | 0 | 139 |

**Cost.** Each write's annex is 33 bytes longer, and the work moves from store to gateway. ee73f9b skips the annex. Builds between the two cannot read each other's.

**Test:** `TestABodyThatIsTooLongNeverReachesAStore`.
