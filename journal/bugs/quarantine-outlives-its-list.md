# Stores refused calls that no command showed or could lift

**Found by** a tester (a model). Three calls had closed an endpoint. The members then lost their disks, and after `recover` sound writes still got 500, while `quarantine list` was empty and `status` passed.

**Cause.** A leader sent no list while its own was empty, so the stores kept the old one for good. Had it sent one, they would have dropped their bars, and each bad call would have hit a store again.

**Fix.** The leader repeats an empty list too. A store that takes a list of a lower revision holds the entries that it lacks as unlisted verdicts, and so reports them again. They stay barred throughout, and come back with new ids. One that had been dropped comes back as barred.

We did not let stores repeat their lists whenever the leader is silent, which needs no empty list. A store that was cut off would then bring back what an operator had lifted meanwhile.

**Cost.** One small message a second to each store.

**Test.** `TestMembersThatLostTheirLogsAreToldOfEveryBarAgain`. In the tester's script `status` now finds `poison`.
