# Commands that said all was well, or ignored what they were told

Independent testers of the operator's tools and of the controller found these on ee73f9b.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--safe-to-restart` passed with a router dead, in 5 of 6 rounds, so both were stopped | A report stands for 2.5 s at each hop | Each hop adds the time for which it kept a report. The check waits for word younger than itself | `TestARestartIsNotSafeOnTheWordOfADeadProcess` |
| `systemctl restart` succeeded for a node whose port was taken | READY=1 came before the data and ports were opened | It comes after | `TestANodeThatCannotListenNeverSaysThatItIsUp` |
| `site evacuate` said "Done" with a standby still there | Only cells whose target changed were awaited, and a fault does not change it | Cells that are there count too, and so for a drain | The trace `evacuate_displaced` |
| It said "No cell has to move" while four were switching into the site. A later tester found this | Only the old pair was looked at | A switch that is proposed or under way counts too | The trace `evacuate_midway` |
| A hold of 5 s ended another of 8 hours | Any hold of the same scope was deleted | Someone else's weaker hold is refused, and any other replacement warns | `TestAHoldNeverSilentlyEndsAnother` |
| `?dry_run=true` made the change, and a hold with `store` held every cell | Nothing read them | 400 | `TestBadCallsAreRefused` |

For the check, passing for 7 s on end would have needed no new field, but every restart would wait that long. Comparing wall clocks would trust them. With ages it takes about 1 to 4 s, where it took none.
A member or a router of ee73f9b adds no age, so during that upgrade routers' word can seem newer than it is.

Two recorded traces had the evacuation's fault in them: `evacuate` missed 7 cells, and the drain in `disks` 58. Counting those showed a second fault. Such a cell may belong on another store that is down,
so it would never settle, and the command never end. It is now done once it has left, and waits only for that store (`TestACellThatHasLeftNeedNotWaitForAnotherStore`).

Keeping several holds for one scope would change the members' format, and make `release` ambiguous.
