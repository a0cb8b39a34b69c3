# The backup's keeper

## The problem

Raft's leader must fail a site over in 150 ms. It also read every bundle of the log, audited and surveyed the archive, packed it and expired it. Each election began the whole reading again, and a leader that could not use the archive had to cause one.

## Options

| Option | Verdict |
|---|---|
| Move only the audit, packing and expiry | The check of each new cut reads every bundle, which is most of the bytes at full load |
| A process of its own | Cleaner, but needs a unit, a certificate and a failover, and would not run by default |
| A store | They have the cores, but callers need those, and a store hears no other's reports |
| Record the keeper in Raft | The naming needs no agreement: two keepers are as safe as two leaders were |
| **Another member, named in gossip** | Every member already heard every report, and could go on as the backup's leader |

## The design

The members gossip four times a second. The leader's word names the keeper, and each member says whether it would do as one. A new leader has heard the same gossip, and so keeps the last choice.
A keeper goes on for 3 s without a leader, so an election costs no cut. Removals and standstills still need a majority, which the keeper asks of the leader.

The first plan had `status` ask the keeper, since `backup stop` needs a reading of a clock from after it began. But every member dates cuts by its own probes, so the leader's clock serves as before. The keeper only pushes what it has found.

Before version 2 nothing new may be sent, so the leader is then the keeper, and still yields if it cannot use the archive.

## Measured

`CELLGATE_LONG=1 go test ./internal/backup -run '^$' -bench ALeaderBeside -benchtime 1x`, on 32 cores, three times each and by turns. The lab has 12 million entries, 30,000 transfers a second and an archive in a folder.
The leader is measured for 10 s while `backup start` has the archive read again and again. A delay is that of its `/readyz`, which takes a turn of its loop. The leader's process alone is then killed, five times in each run.

| | 69779da8 | a6902a01 |
|---|---|---|
| The leader's CPU, % of a core | 111, 100, 98 | 11, 13, 12 |
| Its delay at p99, ms | 29, 29, 25 | 21, 20, 20 |
| Its longest delay, ms | 112, 73, 34 | 25, 24, 23 |
| The backup's greatest age with no fault, s | 2.6 | 2.6 |
| The same after a kill, s | 5.2, 3.9, 3.9 | 2.6, 2.6, 2.6 |
| Kills that began the reading again, of 15 | 15 | 2 |

Other tenants took much of the host in the first two pairs of runs, and more from the old program, so the third is the fairest for delays. We did not find out what makes up the 20 ms that remain.

The loss of the keeper itself was not measured on processes. In the tests' model it ages the backup by under 2 s more, and it does begin the reading again. So the 40 s that were seen at a million requests a second may still follow that loss, and that run has not been repeated.

## What failed

The tests' deposed leader goes on believing that it leads, while it talks to the others.

- The new leader named it, and it ignored that. A member now counts as able only while it follows the same leader.
- It relayed a store's reports only to the keeper that it had named itself, and it alone heard that store. Reports now go to any member that says that it leads or keeps.

Letting a new keeper take over its predecessor's schedule would spare the reading altogether. It was not built: an object that vanished between their listings would then go unseen until the next survey, which can be days later.

## Details

- The leader picks another member as the keeper, and an election changes that only if the keeper wins it. Until an upgrade is finalized, the leader is the keeper.
- The keeper checks each cut before it counts. It also lists the archive every 20 s for missing objects, and reads it slowly for damaged ones, which can take hours. To keep listings short, it joins objects that are half an hour old into **packs**, and so uploads the log once more.
- `backup status` also fails while an object has been unreadable for 20 s, as in a cold storage class.
