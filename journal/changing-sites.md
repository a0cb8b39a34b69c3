# Changing sites in a running cluster

**Problem.** A leap is safe because any two share a site that remembers the first. That holds for "all sites but one" only while the sites stay the same.

**Design.** A site joins or leaves by a revision of `cluster.yaml`, one in each. To replace one is to add one and remove one. A removed site's id is never used again.
A new site's stores begin [blank](bugs/emptied-store-as-witness.md), so the voucher that mends a lost disk also carries the last leap to them. There is no joint configuration, and no further message.

`spec/founding/sites.go` lets leaders run on any earlier file, in up to 823,000 states. It reuses an epoch without any one of its six rules. Three are about vouchers, and these are the others:

| Rule | Kept by |
|---|---|
| A leap stops if it hears of a later file | The leader |
| All sites but one have a file before the next is written | `init` |
| A site leaves only once all but one of the others have saved the last leap | `init` |

`init` also refuses to move a member until three others have the file that moved the last, for the reason in `spec/founding/move.go`.

## What was guessed wrong

- One site in each revision seemed enough. The model failed until a revision also had to *arrive* before the next was written.
- Vouching seemed to need a finished rollout. The model passes without that rule, so it was not built.

## What is left

`init` learns all this from the members. If none answers it cannot check, and takes the operator's word.
The simulator moves a member with its folder, so only the model has the old machine running on.

## Rare cases

- If no member runs, `--unchecked` is your word that every machine has had the last change, and that no store which leaves holds a copy.
- Stores that are not known to have the new roster, and are not retired, may be at one site only, so start all new stores first.
- When a cell has no second site, a store under a new name is used once the lost stores of all sites but one are retired.
