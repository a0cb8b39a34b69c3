# A storage service that throttles, or keeps versions, stopped the backup

**Found by** a tester who set up faults that other projects have reported.

## Throttling

**How it showed.** With 20% of calls answered by 503 `SlowDown`, `backup start` failed, and there was no cut after 137 s. The nodes made 49,000 calls meanwhile, and the term went from 3 to 7.

**Cause.** The client tried a call three times, so 0.8% failed. One failure ended a check of all cells, which began again. The leader took that for its own fault, and handed on its lead to one that began by reading everything.

| Option | Verdict |
|---|---|
| Ten tries for every error | Delays the news of a true fault, on which standing in and handing on the lead depend. And enough calls still fail at a high share. |
| Repeat in `Archive.retry` | Misses listings, which cannot be begun again halfway. |
| A rate that halves at each refusal | By argument, it falls to its floor where refusals do not depend on our rate, as on a shared service. |
| **Back off in the transport, until the call's minute is over** | Built. It covers each page of a listing, and the caller waits, so it calls less. It costs a copy of each upload. |
| **Four calls at a time for the leader's check, and four for its upkeep, while throttled** | Built, after the first left two refusals for each answer. |

A member that is being throttled is not shut out, until a call has failed.

Eleven processes and 5,000 accounts, one run each on crowded cores. No run of the new code had an election.

| Storage | Program | `backup start` | Answered, refused | Age afterwards: median, worst |
|---|---|---|---|---|
| MinIO, 20% at random | backoff alone | 17 s | 3,350, 795 | |
| SeaweedFS, 20% at random | both | 46 s | 3,987, 953 | 2.1 s, 3.1 s |
| MinIO, 30 calls a second | b12e7723 | fails, and no cut in 53 s | | |
| | backoff alone | 184 s | 5,514, 11,695 | 2.4 s, 19.9 s |
| | both | 204 s | 6,110, 6,709 | 2.1 s, 11.5 s |
| MinIO, 50% at random | both | 369 s | 7,971, 7,810 | 18.2 s, 24.9 s |

At 30 calls a second the time is the service's: every call that it allows is used.

## Versions

**How it showed.** Each cut rewrote the pointer to the newest manifest. A bucket with object lock keeps every version, and one server allows 10,000 of a name, which is under three hours. The backup then showed as stale for good.

| Option | Verdict |
|---|---|
| Drop the pointer, and require complete listings | Simplest, but it takes back the promise that a short listing hides no cut. |
| Ignore a failure to write it | The same in silence, and still a version a second. |
| A tree of pointers, each rewritten 16 times | Five reads or more for each poll, and it still overwrites. |
| **A link for each cut, named after the one before** | Built. A reader goes on from the newest manifest that it has listed, for one more read. The pointer moves each 1,024 cuts and at an election, and only bounds the walk. |

b12e7723 follows no links, so they wait for the cluster's version 2. On MinIO with a cap of 30, a cluster that had stopped at the cap went on once it was finalized. There and on SeaweedFS with versioning, both programs' exports and the new feed had all 31 deposits.

**What we missed at first.** The leader used to find out that the pointer was unreadable by rewriting it. `TestANewProcessRestoresWhatAFinishedCheckHasPassed` showed a status that passed while no reader could begin, so each inventory now reads it.

**What is left.** If a link could not be written, and a listing then shows that cut but no later one, a reader takes it for the newest. The note of what has expired is rewritten at each expiry, so at the cap expiry stops, with a finding. Without a lifecycle rule it would free nothing there anyway.

**Tests:** those of `archive/announced_test.go`, `archive/s3throttle_test.go` and `throttle_test.go`.
