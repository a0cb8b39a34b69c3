# An interface for applications

## The problem

Tried as an adopter would, Cellgate was one fixed ledger. The gateway, the store, `verify` and the lab each imported the wallet, and everything
was under `internal/`. A hold or a fee meant a fork. No test could have shown that, since every test was the wallet's.

## Handlers

| option | why not, or why |
|---|---|
| `http.Handler`, calling a client of the cells | Familiar, but each request then needs a goroutine that waits through the round trip. The gateway's event loop exists to avoid that. Not built. |
| An object for each request, with `Parse` and `Render` methods | One more allocation for each request, which lives through the round trip. Not built. |
| **Two stateless functions**, `Parse` and `Render` | Chosen. The encoded command, which is kept anyway for retries, is all that passes between them. |

`Request` is an interface over a pooled value, so passing it allocates nothing. The gateway keeps the rule that a part which nothing takes is refused, so
every application is strict without trying. The price is one command for each request: a handler cannot ask two cells.

Allocations for a request, through a gateway and a fake cluster (`BenchmarkRequest`):

| | balance | deposit | entries | open |
|---|---|---|---|---|
| the wallet built in | 17 | 18 | 23 | 20 |
| `Render` decodes the command again (601271f) | 19 | 18 | 23 | 23 |
| `Render` reads the id in place | 17 | 18 | 23 | 21 |

The guess was that decoding again would cost one string. It cost the decoder too, which escapes to the heap, on the busiest endpoint.

`cellgate bench --users 20000 --rate 6000 --duration 12s --stores 1 --gateways 1 --cut c`, four alternating pairs on a shared 32-core machine. "After" is 601271f with the
store's check of reserved keys, so it has the middle row above. Means, with ranges:

| | before | after |
|---|---|---|
| server CPU for a request, us | 416 (377-458) | 401 (358-436) |
| the gateways' part | 111 (97-123) | 106 (94-115) |
| p99 of reads, ms | 95.1 | 94.9 |
| p99 of writes, ms | 187.7 | 187.7 |
| write outage, s | 0.520 (0.479-0.563) | 0.517 (0.468-0.566) |

No change shows. CPU varies by 10% between runs there, so the counts above are the finer evidence.

## Why the root package has no Main

The gateway, the store and the wallet all need the types, and `Main` needs the gateway and the store. In one package the types would have to be aliases, which
`go doc` cannot explain, and the pure wallet would import every server. So the root has only types, and `cli` has `Main`.

## Two levels

`Machine` asks much of its author: a result under each key, inquiries, and an outbox that survives late parcels. The wallet spends about 550 lines on the outbox alone,
so no 300-line application could bring its own. `appkit` does these for functions over JSON, and has no special access either.

That makes two outboxes. The wallet's is not built on the kit's, because its stored form is released and knows of money: backlogs carry sums and debts, so that a
returned transfer always fits, and a message that a force made the receiver pass over is returned. A kit's message cannot be rejected, so its receipt is one mark and its
queue one list on disk. It pays two more writes for each batch, and after a force it loses a passed-over message. An application that cannot accept that writes its own `Outbox`.

The kit runs a function against a draft, and keeps the draft only on success. Otherwise one panic on one input would stop a store, and then each store that the cell
moved to, as the gateway sent the write again. A failure is not recorded under the key, so the request can succeed once the program is mended.

There are no timers. A write has the home's clock, which is enough to expire a hold before anything depends on it. A timer would be a new source of log entries in the protocol.

## Tying data to its application

The first plan was a field in `cluster.yaml`, another in each data folder's stamp, and a third in the handshake. But the cluster's id is already in all three, and
in every certificate. So the id of a new cluster begins with its application's name and a dot, and one check remains: the program against the id. An id with no dot,
which is every released one, is the wallet's. Editing the id only makes the certificates and folders foreign.

## Left as it was

The callers' token is still of kind `wallet`, and two metrics still say `transfers`, since users' files and alerts name them.

## Further limits, and optional interfaces

- Package `outbox` takes no further message into a call that has used 1 MiB.
- A machine that implements `cellgate.ForceAware` is told if its cell has been forced, and so can ask other cells for what it has lost.
- A machine whose queries need only the state can implement `cellgate.StandbyReader`. Reads with `Command.AtStandby` are then answered by the nearer of the pair, as appkit's are.
- A `Scan` of cold history takes a call for each volume and each 128 KiB, and can cover about 8 MiB. A store runs eight at a time.
- A `Preloader` that is also a `cellgate.Undoer` has its writes run once, and not twice. With `Schema.Events`, the changes of a hot row count twice towards `MaxEntryBytes`. A failing receiver is tried at least every 10 s.
- A query takes a round trip, for the standby to check it, if it reads a hot table that does not fit in memory, scans one that is not numbered, or finds no row in an `AppendOnly` one.
- `Response.Ask` first puts a query to another id's cell. The wallet so learns a message's `outbox.Fate` from its receiver, and so never calls it pending on the sender's word alone.
- A named token that is limited to some `accounts` needs `Command.ID` to be among them.
