# Which promises have had an independent tester

Each tester was a model that had not written the code. It had the brief, the promises and the known bugs, and showed its finds on the unchanged programs, with a control.

| Promises | Commit | How | Finds |
|---|---|---|---|
| No lost write, one writer, fresh reads, keys, transfers | ee73f9b | 917,000 recorded attempts in four runs, with routers, concentrators and neither, under kills, pauses, cuts and moves | none |
| Writes within 30 s | ee73f9b | Ten reopenings, and aimed cases with large entries | a spare far behind in bytes; a panic in a burst of returns |
| The Go client, appkit, the feed, HAProxy, TLS and pipelining | ee73f9b | 49,000 writes of the client through seven faults, 12,400 of appkit against a model, 40,000 raw requests | thirteen |
| `recover`, restore, upgrade, `backup stop` | ee73f9b | Aimed cases, with no random faults | five, one of them a loss |
| The core promises again | be58afb | 3.5 million recorded attempts in 11 runs: 137 restarts of members on their own, old or empty folders, 18 real power losses, two upgrades, up to three stores a site, routers, a backup | no loss or wrong answer; a member left out, and a repeat not marked |
| Forces, drains, evacuations, `verify`, the backup, the upgrade | be58afb | The manual to the letter, with faults in the middle | five, one of them lost money after a force in a restored cluster |
| appkit, the feed, import, large entries | be58afb | 45,000 messages and 13,600 writes through faults, and 60 files | seven, one of them a wrong amount |

Testers of the fixes up to be58afb found five bugs in the controller's members, seven in certificates and configuration, six in backups, three in stores and four in gateways. Those of the later fixes:

| Fixes | Commit | How | Finds |
|---|---|---|---|
| Cuts beside a closed cell, large values, founding | 8f45ba4 | 460 cuts, five restores, 72 restarts of members | a founder gave up the best log |
| Forces, `cell lost`, import, pipelining | 44d10ab | Aimed cases, and 720 ordinary files | four, one of them a regression |
| The sweep, disputes, followers' verdicts | 44f83e7 | 226,000 recorded attempts, and 26 disputed cells | four, among them a wrong transfer that was paid, and a regression |
| Joint service, following | c285678 | 577,000 recorded attempts, with 3,000 plans stranded | its epoch was refused as unknown |
| Overload | c285678 | Slow disks, pauses and loss, beside be58afb | a regression that refused reads |
| The check of what a home loads, stamps of a plan, pipelines | 120a2a5 | 1.04 million recorded attempts, 60,000 waiting transfers, 194,000 messages | a false dispute in mid-upgrade; a half-closed pipeline paid late |

| Promises and fixes | Commit | How | Finds |
|---|---|---|---|
| The core, with wrong clocks, forces and cells of 60 MB | 516a679 | 1.04 million recorded attempts | no loss; the backup's age, and copies on thin links |
| S3, upgrades from ee73f9b and c6eda86, CAs and keys | 516a679 | 53,000 writes through 63 rounds of faults | two stalls of the backup |
| The Go client, appkit, feeds, HAProxy | 516a679 | 160,000 writes and 30,000 messages | six, one of them a wrong amount |
| Writes that go to the standby first, the origin, joint epochs | f9d86e3 | 1.09 million recorded attempts | three, one of them lost transfers |
| Fitting, pipelines, `init`, import, cards | f9d86e3 | 46 shapes of receiver, and 36,000 operations | four |
| Shared repeats, joint openings | 117da7e | 1.6 million recorded requests | two, neither of money |
| Copying, and the backup's checks | 117da7e | Aimed cases | five regressions |

No tester has had the force across a gap, the check of a backup's snapshots, the fixes for members that wake and for missed certificates, clocks' rates, cells of several GB, or the units under systemd.
