# Restored members did not wait for a store that their backup called retired

**Found by** the project's own review, which listed it as not covered; an independent tester of the controller showed it on ee73f9b.

**How it showed.** A store was retired, backed-up members said so, and it was added again. It and one other store saw a failover. Restored, the members took only one site for missing, and leapt from the old record. A deposit was lost, and `verify` said `sound`.

**Cause.** The records were doubted, and the modes that say whose word is needed were not.

**Fix.** A founding turns each retirement into one that excuses nobody, until an operator repeats it. Making retirement final was rejected by argument: a retired store that returns may hold a cell's only complete copy, and then becomes its home.

**Tests.** `TestARetirementInABackupExcusesNoStore`; the drill `readded-store`, in which ee73f9b leaps.
