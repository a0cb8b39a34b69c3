# A sound call was quarantined for another's recursion

**Found by** a tester (a model). A write of 0.3 to 0.5 s was at work when a write to another cell of that store began to recurse. The sound one was listed as having "recursed without end" in 8 of 12 tries, and the culprit went on to a second store.

**Cause.** The evidence was the whole process's: its stacks had grown, and some stack was deep. That lowered the limit of every overdue call, and the sound one had already lost more of the race.

**Options.** `runtime.Stack` names goroutines, but walks every frame with the world stopped, which takes seconds in a recursion. The goroutine profile reads only the top of each stack, and names none. It does show labels.

**Fix.** A goroutine that makes calls is labelled with its number, once. A call is convicted of recursion only if the deep stack has its label, and no other call loses a lap meanwhile. Most of a gateway's calls name no goroutine, since that would cost microseconds each. Those are convicted only when there is an unclaimed deep stack for every one that is under way. The tester's script then had 0 of 6.

**Test.** `TestASlowCallIsNotConvictedForAnothersRecursion`.

## Still open

A heap that fills has the same fault, and Go counts no allocations by goroutine: the heap's profile has no labels. Waiting until one call is left would let the kernel kill the store first, which convicts nobody, and sends the culprit on to the next. So a call that has run for 0.1 s as the heap passes its limit is convicted too. `TestASlowCallIsNotConvictedForAnothersAllocations` shows it.
