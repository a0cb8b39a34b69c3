# A store on b12e7723 dropped the end of a grown array

**How it showed.** An application moved from b12e7723's appkit and, in the same release, made a message's `[2]int` a `[3]int`. `New` told its author to add `.Version(1)`. With two of five stores upgraded, 100 payments paid 241 and credited 216, for good.

**Cause.** That release tries whether its type drops a part of a message, but only if the message has a mark. [Declared versions](../message-versions.md) no longer set it, so only a line in the changelog stood against the loss.

**Fix.** Messages keep the mark until the cluster is finalized. `Send` also cuts the items that its own receiver lacks, or an old store would wait for those. The same run now credits 166 while the stores are mixed, and 241 once all are upgraded.

**Cost.** Three bytes a message until then. A type with an array or an `UnmarshalJSON` has its text parsed once more as it is sent.

**Test.** `TestAMessageAsksToBeProbedWhileAStoreMayRunB12e7723`.
