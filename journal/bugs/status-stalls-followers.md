# Asking for the status could cost the controller its leader

**Found by** CI's race step: `TestBadCallsAreRefused` got `not_leader` twice, and then in 19 of 20 on a busy machine. The cause is in ee73f9b too.

**What I guessed wrong.** I took it for the ordinary election after a late member's boot, and let the test ask again. That hid it. Logging the terms showed that all five members had long joined,
and that the lead changed in the second after the test asked for the status. A profile put three fifths of the members' loops in describing cells.

**Cause.** A follower has no leader's memory, so it made an empty one for each cell that it described. That memory has a part for every cell, so a status cleared 256 times 256 of them, inside the member's loop.
Under the race detector that took longer than the 300 ms after which members give each other up. Without it, it is only a stall that any caller of `status` could cause.

**Fix.** A coordinator keeps one empty memory for that. Describing all cells in one round would do too, but they would then share the round's promises of room, and each answer would depend on the others.

**Cost:** none. Under the detector the test takes 0.7 s, and took 5 to 10.

**Tests:** `TestAFollowerDescribesACellAsCheaplyAsTheLeader`. `TestBadCallsAreRefused` is back in its first form, and passed 130 of 130 runs under the detector on a busy machine.
