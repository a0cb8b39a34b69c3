# A router that was put back ran on under its old id

**Found by** an independent tester of the operator's tools.

**How it showed.** A site's `routers:` line was left out for one run of `init`, and put back for the next. Only the second file was copied. The routers reloaded it without complaint, and the site's gateway then failed every request until they were restarted: about 500 in 15 s, in two runs of two.

**Cause.** The routers came back with their old names and new ids. A reload looked a node up by name, and never compared the id. Not finding its own id among its site's routers, each took itself for a concentrator, and forwarded to itself.

**Options.** `init` could remember the ids of removed routers, but that changes the format of `cluster.yaml`. The router could ignore the file, but would then miss every later one. It could exit with an error, but not every router has a unit that restarts it.

**Fix.** A router whose id has changed closes and starts again within its process. Members and stores already refuse such a file, and gateways have no id in it.

**Cost.** Requests in flight through it are tried again, as at any restart.

**Tests.** `TestARouterThatIsGivenANewIDStartsAgainUnderIt`.
