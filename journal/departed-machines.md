# What leaves the configuration loses its rights

## The problem

On c6eda86 a lost site was replaced, and then its old machines booted with their old files. The old member still held a good
certificate for its name, so the controller went through 60 terms in 45 s. The old gateway held its site's certificate and an old list
of tokens, and took a deposit of 1,000,000,000 with a retired one. `--revoke` would have stopped both, but nothing called for it.

The same shape came up four more times. Each was an operator's edit whose meaning the tools did not draw:

| Edit | On c6eda86 |
|---|---|
| Overwrite a token's file | The new hash was appended, so every earlier token stayed valid |
| Change a store's host | One store removed and another added, for good: 26 cells stuck |
| Copy half of `cluster.yaml` | It loaded, without `revoked`, which comes last |
| Lower a host's `count` | The surplus gateway failed every later reload, and served on with its last tokens (found by reading) |

The simulator has no files or certificates. The drills replaced a member's disk and never its host, and no test kept the old machine running.

## Who is let in

| Option | Outcome |
|---|---|
| Keep one certificate a site, and revoke it when a host leaves | Every gateway of the site shakes hands again with every store, after new files reach all of them first |
| Check the peer's address | Breaks behind NAT and the lab's proxies, and a replacement may have the same address |
| Put the host in the certificate's name | A host that is removed and later listed again revives the old key |
| A list of the refused alone | A new host needs no copy to the stores, but an entry deleted by hand keeps its rights |
| **A certificate for each entry, a list of the entries, and a new generation when an entry's host changes or goes** | Chosen |

These were reasoned about, and only the last was built. Names pass from machine to machine (`c-controller` always does), so the list
alone is not enough. An entry and not a host is the holder, so that a certificate has one role: a further role on a gateways' host is one more entry.
With 1,000 gateways' hosts `init` signs 1,000 more certificates, and `BenchmarkFullSize` gives it 1.3 s on a very busy machine.

The first release's shared certificates are not revoked by the upgrade. If they were, copying only `cluster.yaml`, as operators do for a
new token, would shut out every gateway. A site's is revoked when the first of its hosts leaves, and the others then reconnect once.

## Stores

`init` cannot tell a removed store from a changed address, so it asks for the name. It also takes the running controller's word that
a store is retired: that was given by name too, and the first release's steps for removing a store then still work. Nodes check again
with their own routes, and take the file by themselves once the store is empty. `--restore-store` undoes the mistake.

A node that starts has no older file to keep, and at first it just took the new one. It could then not reach a store that all the others still used. In a lab a gateway restarted so left 4 of 200 reads unanswered; it now leaves none.
Refusing to start was rejected: a store that has been away has old routes, and after a power cut no node would start. The file lists removed stores with their addresses, so the node takes back those that
its routes name, and is then where a running node would be. It looks only until it has known every route once, so a removed machine is not let in later.

## Files cut short

A checksum would forbid edits by hand and an editor's line ends, which are harmless. A last key is enough, in a new version so that
old files need none. It has no line end, or the file less one byte would still load. An older file undoes revocations just as a
short one does, so running nodes also refuse a lower `revision`. A `ca.crt` of two authorities had the same fault, and now states its count.

## Tokens

An overwritten token replaces only the newest hash. Replacing all would leave no way to change to one's own token without failing
requests. That made the order of writes matter: a new token's file is written after `cluster.yaml`, or a crash between the two would
make the next run end the token that clients hold. And a damaged file would now end it too, so `init` refuses what no client would send.

## What is left

A node that never gets the new file keeps the old tokens, and lets in the old machines. `status` names it, but it is not shut out:
that would turn a slow copy into an outage.
