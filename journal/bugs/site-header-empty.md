# `Cellgate-Site` was empty for a new store

**Found by** a reader of this journal.

**How it showed.** While a gateway's `cluster.yaml` lacked a new store, it reached that store through another, and its answers named no site.

**Cause.** The gateway looked the site up in its own file.

**Options.** To leave the header out [was built and undone](core-limits-reviewed.md). To put sites in routes would make every push larger, and a member's file may lack the store too.

**Fix.** Each reply names its store's site by number. A site that the file lacks is called `unlisted-N`, as in `status`. The file still serves where no reply came from that store, which takes a write with `Cellgate-Epoch` whose result a later home has found.

**Cost.** One byte in each reply, which an earlier release ignores.

**Tests.** `TestAnAnswerNamesTheSiteOfAHomeThatTheGatewaysFileLacks` and `TestAReplyNamesItsStoresSite`.
