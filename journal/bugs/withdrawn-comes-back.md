# What was withdrawn came back

## How it showed

The first three were known from the manual's own caveats. An independent tester of the operator's tools found the rest, on ee73f9b.

| Case | What happened | Test |
|---|---|---|
| A gateway misses the new file | It takes a retired token for ever | `TestRevocationsReachNodesThatLackTheFile`, `TestAGatewayThatStartsOnAnOldFileServesNoRetiredToken` |
| A node restarts on an older file | Its revocations are undone | `TestARestartOnAnOlderFileBringsNothingBack` |
| `--retire-ca` | No connection closes | `TestRetiringACAClosesOnlyTheConnectionsThatRestOnIt` |
| `init` on a restored folder | Running nodes take back a token and a key, and refuse the present token | `TestAFileFromAnOldCopyOfTheFolderIsRefused`, `TestInitRefusesAnOldCopyOfTheFolder` |
| A distrusted store is removed | The file waits for its cells, so the thief is let in, and becomes home to 26 | `TestARevocationDoesNotWaitForTheRestOfItsFile` |
| An old `ca.crt` is put back | The retired CA is trusted again | `TestAnOldBundleBringsNoCABack` |
| A file is unreadable at one poll | It is never read again | `TestAFileThatCouldNotBeReadIsTriedAgain` |
| A site's member is stopped | `status` says nothing of a router on the old file | `TestNoNodeIsTakenToHaveTheConfigurationUnheard` |

## The cause

A withdrawal was only an absence from one file. The file had a number and no ancestry, was taken whole or not at all, was remembered only in memory, and reached a node only by the operator's copy.

## The fix

A withdrawal is now a fact that only accumulates. Version 3 of `cluster.yaml` lists an id for each revision, its CAs, and the hashes of all that was withdrawn. The CA signs those as a revocation list.
A node's settings are its file less its list, and the list comes from its own file or from any peer upstream. Members and stores keep both in `followed.json`.

The options were reasoned about, and only the chosen ones built.

| Option | Why not |
|---|---|
| Name only the parent | A node that misses one revision could take no later one |
| Shut out a gateway whose revision is old | A slow copy becomes an outage |
| Pass on the whole file | A lab's views and `listen` differ by machine, and a new store's certificate must still be copied |
| Pass on the valid tokens, and intersect | One node on a forked file would end the present token everywhere |
| An unsigned list, from members only | A stolen member's key could revoke every node, on their disks, before it was itself revoked |
| A hash of the content as the id | Forbids an edit of `listen` by hand |
| Refuse to start on an older file | A restart would cost a node where the newer file is at hand |
| Close every connection of the old CA | A renewal keeps connections, so that is all of them at one instant. Instead a node signs the connection's exported keys with its new key |

A member or a store takes only a list that comes from its own, so a fork does not spread. A gateway has no disk to tell which is the fork, so it heeds both. A router's plain removal is not passed on: gateways on the old file still need it.

A node that missed `--new-ca` could at first check no later list, so each CA now signs the next. Nor did a list end a token that was retired under version 2, so it also names those that remain.

Two guesses were wrong. The list first counted as a frame that calls for a sign of life, and `TestSignsOfLife` caught that. And a list that comes before any route is not enough: a gateway holds requests until it has routes,
so those that it let in on the old file are refused when the first list is news. A router likewise takes no request until a next hop has spoken (`TestARouterHoldsNoRequestBeforeItHasHeardTheRevocations`).

## What it costs

Nothing on a request's path. Each connection carries the list once for each revision. A member or a store syncs one small file for each. `init` asks the members first, which takes 3 s if none answers.
ee73f9b cannot read version 3, so `init` must wait until all nodes are upgraded.

## What is left

A member or a store on an empty disk and a forked file keeps to that fork, and `status` names it.
A file of version 2 has no ids, so a fork that ee73f9b's `init` makes is caught only at the same number, or by its list of revoked certificates.
