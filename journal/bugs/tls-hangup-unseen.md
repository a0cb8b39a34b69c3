# A payment was made after its caller had closed with TLS

**Found by** an independent tester of the edge.

**How it showed.** Callers in Python's asyncio gave up after 0.5 s and closed. All 20 of their held deposits were made 6 to 7 s later.

**Cause.** Such a caller sends TLS's `close_notify` and keeps the socket. The gateway asked only the kernel whether the peer had gone, and the kernel saw ordinary input.

**Options.** Taking any input for a close would fail callers who pipeline. The alert cannot be recognised by peeking, since TLS 1.3 encrypts a record's type.

**Fix.** `Conn.Gone` decrypts what has come, up to 64 KiB, and keeps it for the next read. Every judgement of a hang-up goes through it.

**Cost.** A poll of the socket for each look at a held request over TLS. A close behind over 64 KiB of pipelined input is still unseen, as a FIN behind a full window is.

**Tests.** `TestAHangUpEndsAHeldRequestAndAllBehindIt`, `TestAPausedGatewaySeesAnyKindOfClose`, `TestLookingForACloseLosesNoRequest`.
