# A SIGHUP in a node's first milliseconds ended it

Known from the units' own comment. An independent tester of the operator's tools showed it: 17 of 21 starts died of a SIGHUP sent after 2 to 20 ms.

The handler was set in the command, and the libraries' initialisation takes about 17 ms before that. Package `hangup` imports only `os/signal`, so Go initialises it 28th of 265, at 2 ms.
It holds a SIGHUP until the command is known, and gives it back to any command that is not a node. `TestAHangupBeforeMainEndsNoNode` sends one in between, by the runtime's trace and not by a clock.

Ignoring the signal there for good was simpler, but a `status` or an `import` would outlive its terminal. Reading `os.Args` could not tell `store` from `store drain`.

No Go program can act before its runtime has started, so those 2 ms remain, and more on a busy machine: the tester's script, at a load of 145 on 20 cores, still lost 10 of 21.
Only the parent can cover them, by waiting for the node's word, as the units do, or by starting it with `nohup`. It costs 0.3 ms of each start.

## No program can close the gap

`exec` resets a caught signal to its default, and a signal that is pending then is delivered before the new program's first instruction. The parent learns of the `exec` while the kernel is still loading the program.
A static program in assembly, whose first system call ignores SIGHUP, was signalled as `TestAHangupAtTheFirstInstantEndsNoNode` signals a node. It died in 671 of 1,000 starts on a busy machine.
So neither a constructor in C nor an entry point of our own would pass that test. Reloading on another signal would break the documented one, and a SIGHUP would still end the node. The test stays, as expected to fail.
