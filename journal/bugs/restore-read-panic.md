# A read during a restore made stores panic

Found by an independent tester of the operator's tools. With callers reading, and one store paused for 0.5 s as `restore` closed the cells, the other four panicked and the restore never ended.

**Cause.** A read without a lease waits at the home, already past the fence. The restore then replaced the application's machine by a stand-in that has no `Query`, and the standby's next answer ran the read.

**Fix.** Closing a cell turns its waiting reads away, as sealing does. Reads are the only thing that waits inside a home before it reaches the machine. Giving the stand-in a `Query` that fails would do too, but would
leave the claim that the fence lets nothing reach it untrue. It costs nothing.

**Test:** `TestReadThatWaitsForALeaseIsRefusedWhenARestoreClosesTheCell`.
