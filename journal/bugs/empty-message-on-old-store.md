# An empty message that a new store had stored closed its cell on an old one

**Found by** an independent tester of upgrades.

**How it showed.** A store was upgraded from 7952cbfe under load, and put back. Nine cells stayed closed with "malformed encoding". If `Describe` took any bytes, 16 bytes arrived in place of none.

**Cause.** The [fix for empty messages](empty-message-is-lost.md) gives one a row, and 7952cbfe takes any row's value for the payload.

**No form of the row is safe for that release.** Any value in the table of messages is a wrong payload to it. A row anywhere else it does not see: it then sends later messages first, so that the receiver counts the empty one as handled, and it fails on a backlog that lists it. That is its own bug, and a quiet loss in place of a closed cell.

**Done.** No code. The changelog tells an application with empty messages to send none until every store is upgraded, and to let them settle before one goes back. The wallet and appkit send none.
