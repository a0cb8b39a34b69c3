# A cell that the controller leaves open never trims its log

**Found by** an independent tester, a model.

**How it showed.** All members were killed while a planned move had a cell `open`. The cell went on serving, and each store's log reached 138 MiB, with `--log-mib 16` and no write refused. With the cell `serving`, it stayed at 15 MiB.

**Cause.** `Copy.steady` is false for `open`, so the log is kept from the record's base. Only the controller ends that state.

## Still open

An open cell could count as steady once its home has seen every standby complete, and has told them so.

`TestACellThatIsLeftOpenTrimsItsLog` is expected to fail.
