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

## What failed

The tests' deposed leader goes on believing that it leads, while it talks to the others.

- The new leader named it, and it ignored that. A member now counts as able only while it follows the same leader.
- It relayed a store's reports only to the keeper that it had named itself, and it alone heard that store. Reports now go to any member that says that it leads or keeps.

Letting a new keeper take over its predecessor's schedule would spare the reading altogether. It was not built: an object that vanished between their listings would then go unseen until the next survey, which can be days later.
