# Names, keys and a file that 2,000 processes read

The alternatives here were reasoned about, not built.

**A store's identity.** Records name stores by id for ever, so `init` must recognise a store on each later run. Its place in a list
would not do: deleting one line would hand every later store its neighbour's id. Demanding a name for each makes the file long. So
a store is known by its name if it has one, and otherwise by its site and host. Removed stores stay listed, because an old machine
still holds a valid certificate for its name.

**Gateways.** They have no state and equal rights, so a site's gateways share a certificate, and a host's are one entry with a
count. With 100 stores and 2,000 gateways, `BenchmarkFullSize` on a busy machine gave 0.15 s for `init` and 6 ms and 1 MB of
allocation for a load when the gateways are on five hosts. On 1,000 hosts it gave 0.36 s, and 48 ms and 8 MB. The price was that one
host's key could not be withdrawn alone, and [departed-machines.md](departed-machines.md) says why each host now has its own.

**Tokens.** Nodes hold only hashes, so `cluster.yaml` can be copied and reviewed freely.

**Renewal keeps connections.** Closing them would fail requests in flight on every link at once.

**A stolen key.** At first the only remedy was a new authority, three rounds of copying and a restart of every node, since a thief's
open connection outlived all the rest.

| Option | Why not |
|---|---|
| Close every connection that rests on a retired authority | Honest ones do too, so 2,000 gateways would shake hands with every store at once. |
| A list of serial numbers | A renewal leaves the earlier certificates valid, and `init` keeps no record of them. The thief may hold any. |
| Refuse a holder's certificates from before a time | It rests on the clock of whichever machine ran `init`, to the second. |
| **A generation in the certificate, and the least good one in `cluster.yaml`** | Chosen. Existing certificates are generation 0, and a new one works with peers that have not yet heard. |

Each connection is checked at every tick, and not once at a reload, because a handshake may straddle the reload.

**Wrong files.** The YAML library's strict mode stops at a type with its own decoder, names Go types in its errors, and reads `010`
as 8. A short walk over the parsed tree replaced it. Of 59 resaved and mistyped variants of the two files none was misread, but a
tab, a no-break space and a pasted Markdown fence got errors that named no cause. They do now.
