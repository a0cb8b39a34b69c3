# The leader's reading of the backup

## The problem

At a million requests a second [the backup fell ever further behind](large-cluster.md#the-whole-with-a-backup), and more threads did not help. That run's log shows that the first reading took 313 s, where we had expected eight minutes.

## The roofline

25 stores log about 58 MB/s, in 25 bundles a second, or some 36 MB/s compressed. Hashing and unpacking those takes a tenth of a core. A link of 300 MB/s carries eight times as much, and 50 warm connections at 90 ms more still.
The first reading is one download and one hash of each byte. A core hashes 1.4 GB/s. A connection gives about 15 MB/s of parts at 90 ms, so eight give 120.

## Method

The real `Coordinator` read a made-up archive of that shape, with 46 GB of snapshots, and was told of one more cut each second. Its calls used the kernel's TCP (BBR, MTU 60,000) through a tunnel with a round trip of 90 ms.
A capped link dropped what would wait over 100 ms. The storage was a mock in memory, or SeaweedFS with a tenth of the snapshots. All shared four cores. Small calls over the same link stood for heartbeats. No failover was run.

| | Before | eb9a3830 |
|---|---|---|
| Seconds of log checked a second, from cold: SeaweedFS, 300 MB/s, beside the first reading | 1.0, 1.0, 1.0 | 3.5, 3.6, 3.2 |
| Most lag in 25 s: the mock, otherwise alike | 10, 11, 12 s, and growing | 5, 8, 6 s |
| The same with no snapshots to read, on cores shared with other work | 10 s | 2, 2 s |
| Connections opened in 25 s | 482 to 522 | 76 to 96 |
| First reading at 300 MB/s | 105 MB/s | 190 MB/s |
| First reading with no cap, one run | 117 MB/s, so 390 s by arithmetic | 74 s; 255 MB/s on one thread |
| Finding the first cut's 7,700 parts, one run | Over 30 s; 87 by arithmetic | 13 s |
| Memory in the first reading | 270 MB | **690 to 770 MB** |
| Small calls meanwhile, at 300 MB/s: median; p99 | 94; 154 to 161 ms | **105 to 107; 192, 197, 467 ms** |
| The same with no cap, one run | 92; 106 ms | 94; 110 ms |
| The same at 300 MB/s with no snapshots to read | 93; 117 ms | 93; 115, 132 ms |

## What each change gains

These are single runs of builds on the way, unless several figures are given.

| Change | Without it | With it |
|---|---|---|
| Keep every connection. The S3 client kept 16, so most bundles began in slow start | Median lag 4 s | 1 s |
| Count only the bundles under way, so that one which has lost a packet holds up no other | 1.5, 1.6 s of log a second | 3.9, 4.0 |
| The audit and the survey share a download if it began after both did. Each had read every snapshot | 1.8 bytes for each | 1.02 |
| A window of up to 16 parts for each thread, where each reading had eight | 117 MB/s | Over 450 |
| Half of the member's threads for each pace, up to four | 460 MB/s | 540 |
| Look for 64 parts at once | The row above | |

A body is also read into a buffer of its size. Clearing memory fell from 18% of the profile to 5%.

No check is weaker. Each reading still finds all damage from before it began, and no failure is shared.

## What failed

- **We guessed that the first reading starved the check.** The old check fell behind just as fast without it. Having the reading drop to one part while a cut is late gained nothing, even at 100 MB/s, and was deleted.
- **A sliding window that counted finished bundles** was no better than waves: 1.5 and 1.7 either way. It stood still behind each slow one. Doubling it gave 2.1.
- **A fixed window of 32 parts filled the link.** At 150 MB/s, with four bundles for each store too, small calls' p99 was 581 ms and the lag reached 12 s.
  So the window grows only while the quickest of its answers begins within 10 ms of the quickest ever, as in LEDBAT. Judging each eight answers, and not each window, took bursts for a queue, and used 43% of the test's link.

## Still open

- A check asks for up to two bundles of each store at once, which is 250 ms of a link of 300 MB/s. Beside a reading that now fills the link, 0.1 to 1.4% of small calls took over 260 ms, as after a lost packet, where none had.
  A failover at such a moment could be slower. `TestACheckLeavesNoLongQueueOnANarrowLink` shows the burst. The next step is a window for those bundles too.
- Storage whose own delays vary by much over 10 ms can hold the window at four parts. Amazon's was not tried.
- Packing, which reads the log twice more and uploads it, was not measured at this rate.
- The backup of the [large cluster](large-cluster.md#the-confirmed-code) was once 41 s old during a new leader's reading. The cuts do not wait for that reading: `TestBackupStaysFreshWhileANewLeaderReadsTheArchive` holds it up for 45 s, and passes with no change to the code. That leaves the storage's or the link's capacity, which [a mock has since shown](bugs/reading-stales-backup.md) to be enough of a cause.
