# A SIGHUP in a node's first milliseconds ended it

Known from the units' own comment. An independent tester of the operator's tools showed it: 17 of 21 starts died of a SIGHUP sent after 2 to 20 ms.

The handler was set in the command, and the libraries' initialisation takes about 17 ms before that. Package `hangup` imports only `os/signal`, so Go initialises it 28th of 265, at 2 ms.
It holds a SIGHUP until the command is known, and gives it back to any command that is not a node. `TestAHangupBeforeMainEndsNoNode` sends one in between, by the runtime's trace and not by a clock.

Ignoring the signal there for good was simpler, but a `status` or an `import` would outlive its terminal. Reading `os.Args` could not tell `store` from `store drain`.

No Go program can act before its runtime has started, so those 2 ms remain, and more on a busy machine: the tester's script, at a load of 145 on 20 cores, still lost 10 of 21.
Only the parent can cover them, by waiting for the node's word, as the units do, or by starting it with `nohup`. It costs 0.3 ms of each start.
