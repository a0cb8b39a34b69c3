# After a change of ports, a node that missed it never joins

**Found by** an independent tester, a model.

**How it showed.** `apply` changed the stores' and members' ports, and listed no file to copy. Once those nodes had restarted, a gateway that had been down and a store on an empty folder did not join in 40 s. After a change of a token, both joined in 2 s.

**Cause.** Such a node uses the ports of its first `cluster.yaml`, which only processes that had them remember. `Plan.Copies` lists the file only with a key or a new process.

## Still open

`Copies` should list `cluster.yaml` for every machine when the ports change.

`TestAChangeOfPortsListsTheFileForEveryMachine` is expected to fail.
