# `init` shut out both stores of a pair

**Found by** an independent reader, who held the promise that every change which `init` accepts can be rolled out against what its test drew.

`init` took new hosts for the stores of two sites in one run, or of all five, and for all five members. With c-store-1 and d-store-1 moved under load, 86 requests failed and their cells stayed closed.
An operator who then discarded the old machines would have lost writes. The manual said neither to move one at a time, nor to keep the old disk.

**Cause.** A node that gets another host has its certificate refused as soon as any node has the file. `init` checked what that does to routers and gateways, and not to stores and members.

| Option | Verdict |
|---|---|
| Keep the old certificate good until the store is drained | A lost site's machines would stay trusted, which is what the rule prevents |
| Refuse unless the members say that the store holds no cells | `init` must work while the controller is down, and a folder may be carried over |
| Allow one site in a run, for stores and members together | Tried. It also refused a store at one site with a member at another, which is safe and has a test |
| **Allow the stores of one site, and one member, in a run** | Chosen |

`--revoke` is not limited, since a stolen key cannot wait, and the same machine comes back with a new certificate.

**Cost.** Replacing two lost sites takes two runs. Nothing makes an operator wait between runs but the message and the manual.

**Tests:** `TestInitMovesTheStoresAndMembersOfOneSiteInARun`. `TestDrawnChangesFailNoRequest` now also replaces a site's store and member with empty machines.
