# After a power cut with a site down, recover never returns

**Found by** an independent tester, a model.

**How it showed.** The dry run said that it would move 256 cells. The command printed one line, and was still waiting after 90 s, with 171 cells [stuck](power-cut-with-a-site-down.md). It never named the force. When the site returned, it ended.

**Cause.** `Client.Await` waits for every cell with no limit, even one that is known to be stuck.

## Still open

It should exit with 4 once only stuck cells are left, and give their remedy. The dry run should count them.

`TestRecoverEndsOnceOnlyStuckCellsAreLeft` is expected to fail.
