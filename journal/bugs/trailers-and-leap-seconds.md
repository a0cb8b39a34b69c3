# A trailer row opened as an account, and a leap second was refused

**Found by** an independent tester of the money rules, who left both as leads.

**`import`** took a last row `9999,427` that summed `1001` to `1003`, and so doubled the money. Ids of one length vouched for each other. One of all nines no longer counts as numbered like its neighbour, unless that begins with a nine too.

**A statement** refused `23:59:60Z`, and took `+01:60` and `+24:00`, because package `time` does. A leap second now stands for its end, and those offsets get 400.

**Cost.** None. **Tests.** A case in `TestARowIsRefusedForWhatItIsWhateverItsLabel`, and `TestAStatementTakesJustTheTimesOfRFC3339`.
