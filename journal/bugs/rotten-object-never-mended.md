# An object that gave an error was neither repaired nor reported

**Found by** a tester, which was a model, on 068a7675. After one flipped bit, MinIO answered 503 for that object alone. Ten audits passed over it, and its cell could fill no new place.

**Cause.** Only wrong bytes and "no such object" counted as a loss.

**Fix.** An audit writes any object that it cannot read from a place that is up. A read that gets no answer is tried once more in the background, and has the volume audited if it fails again. Repairs run four at once, so one that hangs holds up no other. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestAnObjectThatCannotBeReadIsWrittenAgain` and `TestAHungRepairHoldsUpNoOther`.
