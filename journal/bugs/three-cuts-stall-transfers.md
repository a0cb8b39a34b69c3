# With two standbys, three cut links stall transfers

**Found by** an independent tester, a model.

**How it showed.** The links a-b, b-c and a-d were cut, and e reached every site. About 100 of 300 transfers from homes at a to homes at b were pending after 90 s, though both cells served. All completed at the heal. With one standby, 86 waited for 35 to 55 s.

**Cause.** `home.detour` tries the direct way, the payer's standby and spare, and the payee's standby. It tries neither second standby, and such a cell has no spare.

## Still open

The likely fix is to add both second standbys to the turns, or to go round all the other sites.

`TestTransfersGoRoundThreeCutLinksWithTwoStandbys` is expected to fail.
