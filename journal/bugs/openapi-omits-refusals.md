# The OpenAPI file omitted refusals for three paths

**Found by** an independent tester of the API: `/v1/cells` and `/healthz` answer long headers with 431, which the file did not list. A generated client would not know that answer.

**Cause.** A request is read, and may be refused, before its path is looked at. The paths that need no cell had been given only their own answers, and the tests check only the answers that they happen to get.

**Fix.** Every operation lists 400, 401, 408, 413, 429 and 431. A health check needs no token, but gets 401 for a body over 4 KiB without one. It costs nothing.

**Test:** `TestSpecListsTheRefusalsThatAnyRequestMayGet`.
