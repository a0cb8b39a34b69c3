# Two updates of HPACK's table size ended a connection

**Found by** an independent tester of the public interfaces.

**How it showed.** A block of headers that began with two updates, as RFC 7541 requires after two changes, got `COMPRESSION_ERROR`.

**Cause.** The decoder of `x/net` takes one update in each block, unless its table is empty.

**Fix.** The first update is given to the decoder as a block of its own.

**Cost.** A look at each block's first byte.

**Tests.** `TestABlockMayBeginWithTwoUpdatesOfTheTablesSize`.
