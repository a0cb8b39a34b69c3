# With every place sound, some cold reads never end

**Found by** two testers and a reviewer, all models, on 068a7675.

| How it showed, with no fault | Before | After |
|---|---|---|
| A search by reference of an account that is paid 200 times a second, at 30 ms a call | 10 of 10 got `history_unavailable`, after 125 calls each | All answered within 50 ms, with 7 calls in all |
| An import of 256,000 accounts, run again once they are cold | Failed after a minute | 4 s |
| The same with 400,000 UUIDs | Failed, with none confirmed | 7.5 s |

Statements and first pages of busy accounts had the same fault at higher rates.

**Cause.** There were three.

1. A call ran again for each cold row, unless someone had written a loop that named the others. Five had been, and each kept only 64 keys. After a miss, `record.State` showed every row as absent.
2. A fetched range was kept under its exact ends, and those moved with the account's version.
3. A fetch kept nothing unless it had all within 2.5 s, and each new volume outdated all that was kept. A scan reads each volume, so by arithmetic none could end past 2,600 volumes at 30 ms a call, or 400 at 200 ms.

| Option | Verdict |
|---|---|
| One more loop for the import, or halve its batches | No. The reviewer listed three more calls that needed one, and 64 keys would still run a batch 16 times |
| Give a missed row as absent, with no error, so that any application reads on | No. One that checks its errors would lose the only sign that its run is void |
| Drop a run's changes after a miss | No. A loop that waits to read its own change would never end. The run is undone as before |
| **The read fails as before, the call may go on, and the store joins all its misses** | Chosen |
| Widen a scan to the blocks that it reads | Not built. It helps a moving start only until that crosses a block |

**Fix.**

- The store joins a call's misses, up to 4,096. `record.State` still gives the rows that it has after one, and `GoesOn` is what a loop asks. A statement's lookahead is the only use of `Expect` left, since it names rows that the run does not read.
- A run that has missed is ended after 32,768 further steps. Its panics are not reported, as they say nothing against the application. A row that a long entry had missed was noted as absent, so its next read had no error; it is not noted now. appkit ran a function while its key's outcome was cold, and no longer does.
- A piece serves any range that it covers, and a page's is widened to whole groups. A search begins at its reference's first possible key. Both it and a statement divide ranges at the roundest number, which a write does not move.
- A fetch goes by lots of 32 keys or volumes, four at once, and keeps each. One that runs out of time with some lots kept lets the call try again. A row that was only gathered, and is lost, does not fail the call.
- A request that runs out of time while places answer it is refused as unavailable. So its gateway sends it again, and it goes on from the rows in memory. The first rule asked whether that attempt had had any rows. A run at 200 ms a call showed the last attempt, which is short, blaming the places. So the copy remembers for 3 s that they have answered.

**Measured** on a lab of three sites and three busy cores, with an account of 100,000 entries that was paid 140 times a second. The bucket was a script that takes 30 ms a call, and gives about 1,500 calls a second. A patched seeder wrote the references and the volumes. One run each.

| Seconds, and calls | 64 volumes | 3,128 volumes |
|---|---|---|
| A page of 1,000, at worst | 0.14, 4 | 0.24, 33 |
| A statement | 0.16, 23 | 0.20, 47 |
| A search for one entry | 0.24, 65 | 2.5, 3,137 |
| The oldest 1,000 of 50,000 with one reference | 0.69, 175 | 5.0, 3,196, at the second attempt |
| Any other request about an account, at worst | 0.09 | 0.09 |
| Indexing 100,000 older entries for their first search | 12 | 36 |

**Cost.** A fetch has up to 128 calls under way, where it had 32. A run that has missed now does about all its work, where some stopped at once. `outbox.Config.ColdRow` is gone.

**A wrong guess.** Covering ranges was expected to cure the search. It cannot: versions sort downwards, so each write *widens* the range. The wallet had to stop moving it.

**Left.** A run that loops on a missed row, and reads and changes nothing while it does, cannot be stopped, and meets the watchdog, as after any failed read. The wallet and appkit have no such loop, and the manual warns of it. A search still reads each volume: with 3,128 at 200 ms a call it takes 6 to 13 s, and so a retry or a longer timeout. Events keep their own way of fetching ahead, since a page may be cut short and must not wait for all.

**Tests.** `TestACallThatReadsOnAfterAMissRunsTwiceAndCountsOnce`, those of `storage/coldfetch_test.go` and `wallet/coldbusy_test.go`, and `TestAColdKeyIsFetchedWithItsFingerprintAndRunsNoFunction`. Each write of the wallet's tests is now first run with some of its rows cold.
