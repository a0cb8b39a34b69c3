# A full host lost callers faster than it let them in

**Problem.** In a storm a full host of HTTPS gateways served 49 to 81% of its capacity, [by earlier runs](../gateway-loops.md#a-full-host). With callers who hang up after 0.5 s it fell to nothing for a second, and stayed near half after the surge had ended.

## How it was found

Twelve gateways and their router had 45% of one core, and served 9,000 to 12,400 requests/s to patient callers. `cellgate load --storm 3` offered half of that, and then three times it for 10 s.
One gateway logged its door's counts four times a second. Almost nothing was refused, and almost every answer was read. The time went elsewhere: 21% to handshakes, and about 10% to accepting and closing.

| Seen | Cause | Change |
|---|---|---|
| Sixteen handshakes began in the storm's first two turns, and a round of the host took 180 ms | The ration began only once a loop was *behind*, after 200 ms and four turns at least | It begins at the first long gap. Each gap counts by its length, since turns come in bunches |
| Bursts of eight went on throughout | A turn after a lull was never late, and on a full host a gateway often finds nothing just after its own turn | While clients wait, the loop keeps turning, so every gap is a measurement. A turn lets in four, not eight |
| Every second or so, 120 to 256 clients were accepted, and later closed unserved | The listener's queue was lengthened whenever the lobby emptied | It stays short until it has not filled for a second |
| Handshakes began after 100 to 265 ms in the lobby, and some failed | The short queue was emptied only when a client could be let in, so it held those who came just after the last one | It is emptied every 50 ms, and only by its own length |

The changes were made together, in 6d80d81a, and not timed alone. An earlier try at a short queue had shown no gain: its callers had at most 6,000 connections and dials, so the door was never rushed.

## Results

The share of capacity served in the worst 5 s, on a machine with a load average of 40 to 160. Capacity was measured just before, and drifted by a quarter within a minute. It was taken on 2,200 connections, and a storm has more, with larger turns. So a share can pass 100%, and all are flattered. The last three runs after the change are of 097c7a39, and others' tests shared the cores in the one of 68%. Only statuses were checked.

| Callers hang up after | Before | After | Failures ended within: before, after |
|---|---|---|---|
| 1 s | 96, 82, 83% | 111, **45**, 102, 113, 118, 97, **68**, 146, 94% | 2 to 4 s; 1 to 4 s, and not in the run of 45% |
| 0.5 s | 16, 53, 38, 122% | 76, 138, 113, 100, 89% | not in three of four; 1 s |
| 1 s, from 12% load and a quarter of the connections | 63% | **72%** | at once |

`/readyz?room` failed from the storm's first second to two seconds after it. A route took a median of 32 ms from the host's router to a gateway, 82 ms at the 90th percentile, and **160 and 218 ms** at worst in two runs.
That is a gateway's wait for the core, with 27 of them to a whole one. It reads its routes before any request.

## What no rule cures

A handshake costs about 0.5 ms, nearly all in the TLS library, and 38% in the key exchange. A host needs a connection for each request in flight. So one that starts with too few, or loses them all, spends seconds on handshakes.
Freezing this host for 0.95 s in the storm made every caller hang up. It was back at 63% after 5 s, and that is about what 2,500 handshakes take. The run of 45% has the same shape, so we take it for a stall of the machine, but did not see one.
Callers that use HTTP/2 hang up without losing a connection.

`BenchmarkSurgeAtAFullHost` and `BenchmarkHurriedSurgeAtAFullHost` have such a host, and check every answer. They need more than five cores: there the generator and the other sites were full too, and the hurried one served 66%.
