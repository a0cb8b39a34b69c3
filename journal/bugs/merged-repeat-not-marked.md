# A repeat was not marked as replayed

An independent tester's checker saw an unmarked 200 with an old version. On processes, 3 of 22 repeats of applied payments lacked `Idempotent-Replayed`, as did 3 of 29 on ee73f9b. No money was wrong.

**Cause.** During a move, a repeat joins the equal write that the gateway holds. All callers but the first were marked. If the first had hung up, the repeat became the first.

**Fix.** Each caller notes the last attempt sent before it joined, and a result of that attempt or an earlier one is marked. Marking every caller who joined would also mark one whose own attempt made the payment.
It costs a word for each caller, in place of one for each request. **Test:** `TestARepeatIsMarkedThoughTheFirstCallerHasGone`.
