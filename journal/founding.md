# Who says that a cluster is new

Nodes on empty folders cannot know whether others exist: see [the bug](bugs/changed-data-dir-empties-cluster.md). The options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| `init` refuses a changed `data_dir` | Missing volumes do the same harm with no edit. |
| A running gateway's incarnation vetoes a first boot | A power cut restarts the gateways too, and a restore has to overrule them. |
| A mark in `cluster.yaml`, or a flag of the member | It stays in the file or the unit, and so speaks at every later boot. |
| A mark that expires | It rests on wall clocks, and a restore would need a rollout. |
| A command to the leader | Chosen. |

The word lives in the leader's memory for one second, in which its next decision proposes the first boot. It is never logged, so no restart can inherit it. The command waits for the nodes, and the leader does not wait for the command's conditions: a word that stood until the stores came could be spent on another set of folders.

`lab up` gives the word itself, once all its stores are up and empty, as a lab's folders lie beside its manifest.
