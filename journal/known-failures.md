# Failures of other systems

Each row is a kind of failure that has been reported in public, with the tests that look for it here. Traces are in the `testdata`
folders of `internal/store/replica` and `internal/controller/failover`.

| Reported in | The failure | Drills | Other tests |
|---|---|---|---|
| GitHub, October 2018 | A 43 s partition left writes on both sides | `site-cut-long`, `heal-midway` | trace `lost-home` |
| CloudNativePG 1688 | A stale replica came back first and was promoted | `stale-copy-first` | traces `tail-first`, `starved` |
| Kafka KIP-903 | A late report vouched for a replica that had lost its disk | `empty-disk` | `TestLateBeats`, `TestLogSourceRule` |
| Kafka KIP-966 | Good copies were truncated to match a damaged one | `damaged-log`, `old-disk` | `TestCrashAtAnyPoint`; the simulator's power loss |
| BookKeeper 2614 | A node answered a recovery without being fenced | | trace `seal` |
| MongoDB SERVER-27053 | A write that was rolled back was acknowledged | `flap` | trace `apply-matched`; the simulator's `lost-write` |
| CockroachDB 131639 | A lease shrank while a disk was slow | `stalled-disk` | traces `promise`, `lease-sealed` |
| etcd 741 | A deposed leader answered reads | `frozen-home-wakes`, `site-freeze` | trace `lease-margin`; the simulator's `stale-read` |
| Temporal 3692 | A planned handover missed the last writes | `evacuate`, `evacuate-interrupted` | traces `move`, `no_progress` |
| Orchestrator 1296 | Damping blocked a half-done failover after a change of leader | `site-cut-long`, `leader-killed-midway` | trace `leader_lost` |
| Cloudflare, November 2020 | A partial link failure caused endless elections | `link-cut`, `link-cut-one-way`, `no-controller` | `TestACutLinkKeepsTheLeader` |
| DynamoDB, October 2025 | A delayed worker applied an old plan | `old-leader-wakes`, `recover` | trace `keep-copies` |
| Vitess 19775 | An overloaded primary was replaced, again and again | `hot-account`, `flap` | trace `stall` |
| CockroachDB 80713 | A stalled disk, and routes that nobody refreshed | `stalled-disk`, `stale-gateways` | |
| TiKV client 1398 | Older routes replaced newer ones | `recover-from-backup`, `gateway-sleeps` | |
| DynamoDB, September 2015 | Retries kept the metadata service down | `retry-storm` | [Scale](results-many-machines.md), for 2,000 gateways |
| EBS, April 2011 | Every volume looked for a new replica at once | `lost-for-good`, `full-disk` | trace `spares` |
| Redis 11534 | A replica's full copy restarted without end | `refill-interrupted` | `TestFetchCarriesOnAfterABrokenLink` |

The last two rows do not test a link that is slower than the writes.
