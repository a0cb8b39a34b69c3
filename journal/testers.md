# Which promises have had an independent tester

Each tester was a model that had not written the code. It had the brief, the promises and the known bugs, and showed its finds on the unchanged programs, with a control.

| Promises | Commit | How | Finds |
|---|---|---|---|
| No lost write, one writer, fresh reads, keys, transfers | ee73f9b | 917,000 recorded attempts in four runs, with routers, concentrators and neither, under kills, pauses, cuts and moves | none |
| Writes within 30 s | ee73f9b | Ten reopenings, and aimed cases with large entries | a spare far behind in bytes; a panic in a burst of returns |
| The Go client, appkit, the feed, HAProxy, TLS and pipelining | ee73f9b | 49,000 writes of the client through seven faults, 12,400 of appkit against a model, 40,000 raw requests | thirteen |
| `recover`, restore, upgrade, `backup stop` | ee73f9b | Aimed cases, with no random faults | five, one of them a loss |

Testers of the fixes that followed ee73f9b found five bugs in the controller's members, seven in certificates and configuration, six in backups, three in stores and four in gateways.
The members' present boot and the planner's fixes have had no tester.

Only read, and not run: most operators' commands.

No tester has had wrong wall clocks, clocks' rates, real power loss, cells of several GB, or the units under systemd.
