# A surge on accounts beyond memory

## The problem

Five stores of 256 MiB held 20 million accounts, and the kernel was made to forget their tables each second. A load of 3,000 requests/s was served with no failure. After eight times that for 30 s, most transfers went on failing for a minute, and hundreds of cells failed over with no fault.

The lab has four cores, and random payers and payees: 20% transfers, 70% balances and 10% pages. It was run in two ways. **Short of CPU** has the machine's own quick disk. **Short of disk** also holds each store to 2,000 reads a second, by a sleep in `Miss.fetch`; the usual load needs about 1,300.

## What the counts showed

We counted each parked message by kind, with its tries and its wait, on one store of b12e7723.

| Cause | How it showed | Change |
|---|---|---|
| A request that misses leaves the queue for a few µs, and costs about 90 for each read in later turns. So the queue emptied into work that nobody could refuse | Short of CPU, a read took 5 to 10 ms but a parked query 500 to 900. Under 15% was shed. Round trips to standbys took 1.6 s, so leases lapsed, and the controller saw cut links | **Batches** end by the reads started, as well as by time |
| A standby's reads waited in one queue with new writes', and reads were still made for messages that had expired | Short of disk, every read waited 1.6 to 2.2 s, and each message expires at 1.5. The disk was full, and 10 writes a second got through | **Queues:** accepted work goes first, and a read that has waited too long is refused unread |
| An Append that waited behind another did not go on with its own reads | Appends expired, and up to 150 a second were rejected and sent again | **Appends** read side by side |
| Each lookup asked the bottom level's filter, of up to 100 kB, for an account that nearly always exists | With a small cache, the mean read was 6 to 10 kB, and not 4 | **Filters** of that level are skipped for a state that has no image |
| A batch of credits is run again for each miss | Not here: batches had one to five messages. It would in a payroll | **Guesses:** from its third try, a batch's rows are fetched 16 at a time. For 200 cold payees, 3 dry runs replace 201 |

No controller was added, and neither admission nor the failure detector changed. A store whose state fits in memory starts no read, and so meets none of this.

## Wrong guesses

- **That admission should count parked requests as unanswered.** Not built. Its gate lets in at least 600 to 5,000, which is seconds of such work, and to count parked pages would shut out balances that are in memory.
- **That a miss could be charged as a cost.** A batch always had 5 ms whatever its cost, in which it took thousands of first tries.
- **That a batch need only count its own misses.** That first version ended the collapse on 14 million accounts. But it took at least 32 requests a turn, and reads that wait for a lease miss only later. With a third of the memory it still had 394 false failovers. Counting every read since the last batch, with runs of four, gave none, and a transfer's median in the surge fell from 2.4 s to 0.8.

## What each change gained

Six labs ran side by side on 32 cores and one disk, so they were harsher than one alone. Sets of them alternated, three runs each. **Batches** is the first version here, and **Filters** was not yet built.

| Short of | Changes | Transfers/s in the surge's last 10 s | % that fail 30 to 36 s after it | False failovers |
|---|---|---|---|---|
| CPU | None | 356, 388, 178 | 44, 70, 68 | 323, 628, 494 |
| | Appends alone | 453, 157, 487 | 42, 0, 78 | 761, 230, 418 |
| | Batches alone | 1,629, 885, 853 | 0, 0, 0 | 0, 0, 0 |
| | All but Batches | 421, 725, 243 | 10, 31, 83 | 186, 356, 568 |
| | All but Appends | 1,084, 1,275, 799 | 0, 0, 0 | 0, 0, 0 |
| | All | 455, 1,682, 753 | 0, 0, 0 | 340, 0, 0 |
| Disk | None | 34, 9, 17 | 21, 18, 50 | 205, 154, 238 |
| | Queues alone | 1,029, 909, 1,136 | 0, 0, 0 | 0, 0, 0 |
| | All but Queues | 198, 33, 231 | 31, 36, 9 | 205, 444, 204 |
| | All | 1,383, 1,348, 1,231 | 0, 0, 0 | 0, 0, 0 |

So Batches cures a lack of CPU, and Queues a lack of disk. Appends shows no gain in these figures. It is kept since it is one condition, and with it no Append expired in a lab that ran alone. The run with 340 failovers led to the second version of Batches.

## As it is now

Four labs ran side by side, and old and new alternated. The host was quiet for the first old and new runs and the second old one. The cores waited for it for 52 s in all in the second new run, and for about 300 s in each third run.

| Short of | Changes | Transfers/s in the surge's last 10 s | Their p99, s | % that fail 6 to 12 s after it | False failovers |
|---|---|---|---|---|---|
| CPU | None | 940, 215, 98 | 5.0, 5.1, 5.0 | 78, 9, 91 | 187, 103, 787 |
| | Filters alone | 1,725, 2,553, 172 | 5.0, 4.9, 5.0 | 0.3, 0, 85 | 0, 0, 409 |
| | Batches alone | 2,647, 1,579, 834 | 1.8, 2.5, 4.5 | 0, 0, 0 | 0, 0, 0 |
| | All | 3,221, 1,718, 1,016 | 1.6, 2.4, 3.9 | 0, 0, 0 | 0, 0, 0 |
| Disk | None | 125, 90, 32 | 5.0, 5.0, 5.0 | 44, 23, 13 | 153, 153, 210 |
| | All | 2,023, 1,667, 937 | 1.7, 2.7, 4.5 | 0, 0, 0 | 0, 0, 0 |
| Neither: 3,000 MiB | None | 4,802, 4,778, 4,798 | 0.22, 0.23, 1.8 | 0, 0, 0 | 0, 0, 0 |
| | All | 4,791, 4,899, 4,469 | 0.21, 0.41, 2.6 | 0, 0, 0 | 0, 0, 0 |

"None" is the same program with each change switched off. Filters raises the capacity, but alone it only moves the cliff.
With the accounts in memory, the stores used 1.79 cores against 1.74 in the quiet pair. In the three pairs before, they used 2.08 to 2.16 against 1.99 to 2.14.

## What is left

- While writes fill the disk, queries for rows that are not in memory get none of it.
- A miss still costs about 90 µs of CPU in all, and its request a round.
- Short of disk, the store refuses each surplus request itself. Gateways shed only for a queue that stands.
