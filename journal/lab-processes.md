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

## Details

- `up` starts, wakes and heals everything, and returns once every cell is `serving` and every gateway ready. After a fault that includes the failback, about 30 s. A dispute, a stopped store or member, Ctrl-C or a wait of minutes fails it, and leaves the lab up.
- `restart NODE --program FILE` puts one node on another program until the next `up`. Give it to `rollout` as `--run`, with `$CELLGATE_NODE`.
- A running lab can grow; `cellgate store add` then puts a new store to use. Stores cannot be taken away, and gateways only while it is down.
- The lab's folder holds `cluster.yaml` for tools, `data/NODE`, `logs/NODE.log` and the copy of the program that nodes run, which `up` refreshes. A lab that is down can be moved or copied. Everything listens on 127.0.0.1, on ports from 10240 to 32767.
- For `lab seed`, `--days` spreads each account's entries evenly, up to now or `--until`. Those older than `--history-local` go straight to the places, in up to 64 periods, at about 4 µs of CPU each.
