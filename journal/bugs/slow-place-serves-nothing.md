# A slow bucket served 3% of cold reads

**Found by** the run of the fifth year at full size, which asked more of its place than that could give.

**Cause.** A fetch had one deadline for its turn and its call, so in a long queue each got its turn just too late.

**Fix.** A fetch waits at most 1 s for its turn. [The run's entry](../full-size-confirmation.md#a-place-that-is-too-slow-gave-nothing) has the options and the cost.

**Test.** `TestASlowPlaceGivesAllThatItCanWhenAskedForMore`.
