# Side channels

## The problem

With standard error on a full pipe, a gateway never reconnected to restarted stores, and no node ended on SIGTERM: lines are written from
dial loops and under locks. Looking for more of the kind found three. A log reader that exits killed the node with SIGPIPE. Idle connections
to the metrics or admin port could take every file. And admin calls ran in the member's loop with no bound on their share of it.
Every test had logged to a file, and called these ports politely.

## Choices

| Choice | Taken | Not taken |
|---|---|---|
| The log | A queue of 1 MiB that drops whole lines and counts them. A process that ends waits a second for it | `O_NONBLOCK` on standard error: the flag is shared with whoever else has the pipe, and tears lines. A timeout on each line: a slow reader still slows the node |
| Connections | At the limit, close the longest idle | Stop accepting, as `netutil.LimitListener` does: 256 idle strangers would then shut out the operator |
| Admin calls in the loop | A fifth of its time | A rate: a dry run of a rebalance and a cached status differ too much in cost |
| Remote profiles | Loopback only | TLS on the metrics port: every Prometheus would need changing, for what a tunnel does |
| An unmounted disk | The unit notes the mount point, and refuses to start without it | `RequiresMountsFor=` alone knows only `/etc/fstab`. `AssertPathIsMountPoint=` would stop nodes that live on the root disk. The program cannot tell a bare mount point from a new disk |

## A crash on a full log

Go's runtime stops every goroutine and writes a panic straight to descriptor 2. On a full pipe the node stayed frozen, and was never restarted.

| Option | |
|---|---|
| `debug.SetCrashOutput` | It is written after descriptor 2, not in its place |
| Descriptor 2 on a file, or on a pipe to a second process | The trace leaves the log, or each of 2,000 gateways gets a companion |
| A kernel timer that kills unless it is renewed | It would also kill a node that was only paused |
| **Descriptor 2 does not wait (kept)** | A pipe is opened again, so its other writers keep their own flag. The log's queue waits in Go's poller, so its lines stay whole |

The price is that a reader who is a whole buffer behind loses that part of a trace. A socket, or a pipe that the node may not open, shares the flag with its other writers.
Lines still in the queue are lost with a panic or SIGKILL.

## A SIGHUP at the start

Until a process has set a handler, SIGHUP ends it. Packages' initialisers take 5 to 10 ms. An early one of our own would shorten that but not end it, since the
runtime starts first. Only the sender can end it, so the units are `Type=notify`: systemd holds a reload back until the node has its handler and says so.
A SIGHUP sent by hand in those milliseconds still ends a node that has done nothing yet. None is needed, as nodes follow their files.
