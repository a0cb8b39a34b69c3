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

## What is left

Go's runtime writes a panic straight to standard error. On a full pipe the process then stays frozen, and is failed over like any other,
but is not restarted. Lines still in the queue are lost with a panic or SIGKILL.

A SIGHUP in the few milliseconds before the program's own code runs still ends it. The units restart it.
