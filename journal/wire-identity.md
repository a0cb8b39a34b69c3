# Names, keys and a file that 2,000 processes read

The alternatives here were reasoned about, not built.

**A store's identity.** Records name stores by id for ever, so `init` must recognise a store on each later run. Its place in a list
would not do: deleting one line would hand every later store its neighbour's id. Demanding a name for each makes the file long. So
a store is known by its name if it has one, and otherwise by its site and host. Removed stores stay listed, because an old machine
still holds a valid certificate for its name.

**Gateways.** They have no state and equal rights, so a site's gateways share a certificate, and a host's are one entry with a
count. With 100 stores and 2,000 gateways, `BenchmarkFullSize` on a busy machine gave 0.15 s for `init` and 6 ms and 1 MB of
allocation for a load when the gateways are on five hosts. On 1,000 hosts it gave 0.36 s, and 48 ms and 8 MB. The price is that one
gateway's key cannot be withdrawn alone.

**Tokens.** Nodes hold only hashes, so `cluster.yaml` can be copied and reviewed freely.

**Renewal keeps connections.** Closing them would fail requests in flight on every link at once. So a leaked key keeps an open
connection until one end restarts, and the documentation says so.

**Wrong files.** The YAML library's strict mode stops at a type with its own decoder, names Go types in its errors, and reads `010`
as 8. A short walk over the parsed tree replaced it. Of 59 resaved and mistyped variants of the two files none was misread, but a
tab, a no-break space and a pasted Markdown fence got errors that named no cause. They do now.
