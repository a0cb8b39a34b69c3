# `verify` called a sound restore faulty

**Found by** an independent tester of the backups, on 7952cbfe.

**How it showed.** A restore was interrupted, and run again with an earlier `--at`. Every routine `verify` then counted a rejected transfer twice. `verify --all` said `sound`.

**Cause.** The second restore deletes the first one's append-only rows, and puts some again. A routine run made a checkpoint of the older segments, and added the later ones to it.

**Fix.** A segment's footer already shows that it replaces older rows: the sum of its rows then differs from what it did to the table's digest. No checkpoint that ends beneath such a segment is made or used, also if an earlier release made it.
If changes that are in no segment yet replace a row, the application reads everything.

To forget the checkpoints at a restore would not do. The next run would make the same ones from the same segments.

**Cost.** The first run after such a restore reads the cell whole.

**Test:** `TestARoutineRunCountsARowThatWasPutTwiceOnce`.
