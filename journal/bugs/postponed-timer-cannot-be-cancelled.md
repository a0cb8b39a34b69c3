# A timer fired after it was cancelled

**Found by** an independent tester of applications.

**How it showed.** A timer whose `Fire` had passed 7 MiB was cancelled, and fired later all the same.

**Cause.** The home set it again under another due time, which is part of its name.

**Fix.** The row stays as it is. The home passes over it for 5 s, by a cursor in memory. A second row that points to the first would have changed the format. A timer that an earlier release has already moved keeps its new due time.

**Cost.** While such a timer exists its cell writes four entries a second, and one that is set for an earlier age can be 5 s late.

**Tests.** `TestATimerThatWasUndoneIsTriedAgainUntilItIsCancelled`.
