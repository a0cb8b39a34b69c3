# The lab's processes: a lock instead of a daemon

**Problem.** `lab kill` runs in another process than `lab up`, perhaps days later. It must not signal a stranger that has reused a
pid, and must count a zombie as down. The options were reasoned about, not measured.

| Option | Why not |
|---|---|
| A supervising daemon | One more process to lose, and then nobody knows the pids |
| Compare the start time in `/proc` | Differs on macOS, needs a separate test for zombies, and a copied folder would reach the original's processes |
| **Each node inherits a lock on its pid file** | Chosen: the kernel drops it at death, and a copy of the file is not locked |

**Ports.** Port 0 gives ephemeral ports, which any outgoing connection may take while a node is down. So a lab takes random blocks
of 128 beneath that range, and listens on each block's first port until its nodes are bound. A registry file would also protect
labs that are down, but would leave state outside the lab's folder.

**Ready.** After a restart the controller's records say `serving` until it hears the new boot ids, so `up` also reads from every
cell. **Down** uses SIGKILL: on SIGTERM each store would try to hand its cells to stores that are stopping too.
