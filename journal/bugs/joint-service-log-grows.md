# One cell in mid-move kept its stores' whole logs

Found by an independent tester of the known issues, on 7952cbfe.

**How it showed.** The members were killed while one cell moved. With `--log-mib 16`, each store's log grew to 170 MiB, nearly all of it other cells' entries.

**Cause.** The tester took it for the cell's not trimming. But the collector already moves such a cell's entries to the log's end. It first waited 30 s for the cell to let go, however large the log was, so the limit was in effect 30 s of writes.

**Fix.** It does not wait once the log is half again its limit. The pause between rounds of moves stays, so moving is still at most a third of what is written.
In the tester's case the logs now end at 15 to 16 MiB, and held about 31 under the load.

The moving cell's own entries took [another fix](long-joint-service.md).

**Test.** `TestACellThatCannotTrimIsGivenNoTimeOnceTheLogIsFarOverItsLimit`.
