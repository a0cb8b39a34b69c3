# A crowd got past a full host's ration

**Found by** `TestAFullHostRationsNewClientsThoughTheLoopIsIdle`, which failed about once in 170 runs. On a busy machine it failed twice, with 16 and 18 clients let in after 423 ms. On a quieter one it passed over 240 times.

**Cause.** The fault was the gateway's. The loop asked whether its host was full for 400 ms after an accept, or while its queue was short. The queue becomes short only after a client has waited 400 ms in the lobby.
If a crowd was accepted within one turn, a turn fell between the two, was not rationed, and began all the handshakes that a turn may.

**Fix.** The loop also asks while anybody waits in the lobby. That costs one uncontended lock a turn.

**Test.** `TestAFullHostRationsACrowdThatOneTurnAccepts` holds the loop while the crowd dials. Both tests now watch the ration throughout, where the old one looked once.
