# A move lost a message with an empty payload

**Found by** an independent tester of applications.

**How it showed.** Ten empty messages were acknowledged while their receiver was away. After the sender's cell had moved, none arrived and none was rejected.

**Cause.** The payload was the row's value, and an empty value is a delete. `kv.Memory` hid that, since its `Put` kept an empty value: on it, the new test at first passed without the fix.

**Options.** Refusing an empty payload would fail applications that work on a calm cluster. A tag on every row needs a migration. A second form of key needs two lookups in `Has`. None was built.

**Fix.** An empty payload, and one that begins with a certain 16 random bytes, is stored behind those bytes. All other rows are as before. A backlog that lists an empty message of an earlier release, which has no row, delivers it, [unless it lists no other](backlog-repair-drops-empty-messages.md). The others were never on any disk. `kv.Memory` now deletes on an empty `Put`, as a store does.

**Cost.** One comparison of a prefix for each message.

**Tests.** `TestAnyPayloadInAnyTableOutlastsAMove`, `TestABacklogsEmptyMessageThatHasNoRowArrives`.
