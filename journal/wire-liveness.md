# Finding dead links among 160,000 quiet ones

**Problem.** A cut is silent, and TCP's retransmissions back off for so long that a healed site could stay away for many seconds.
Links must be closed and dialled again. But 2,000 gateways and 80 stores have 160,000 links, most of them nearly idle.

**Options,** reasoned about and not measured:

- TCP keepalives or `TCP_USER_TIMEOUT`. A proxy answers them, and so does the kernel of a frozen process.
- A ping on every link each second: 320,000 frames a second, more than the requests.
- A ping after an unanswered write. It queues behind a snapshot on a slow link, which then looks dead. A store's reply is also
  always unanswered, so every request on a quiet link would cost two more frames.
- **Chosen:** whoever hears owes any frame within half a second, and only the gateway watches its own link. Request and reply
  need nothing more. Time is counted in ticks, so a frozen process blames nobody.

**Measured** in the lab at twice the delay, with 2% loss and 20 ms of jitter, on a busy machine. After five cuts of 5 to 9 s, a
store had ten connections to members again 0.52 to 0.94 s after the heal. In three runs of 25 s with no cut, one connection in the
whole cluster was closed as silent; the cause was not traced. That costs a new handshake and the messages in flight.

**Guessed wrong.** Two nodes that dial each other at once keep both connections, since closing one loses messages. Two of the five
cuts took over 5 s to notice, not 3, which fits a link giving up on one connection and then waiting again on the other. Now
silence closes both, and five more cuts were noticed in 2.4 to 2.9 s and healed in 0.57 to 1.34 s.

**Handshakes.** A limit on how many run at once was the first idea. A handshake mostly waits for the network, so a low limit
throttles distant peers and lets a few slow ones hold every place. The limit is a rate instead, with separate queues for gateways
and for other nodes. It began at 750 a second for each core; a handshake then measured 1.9 ms for both ends, so it is now 500,
about half a core. Turning off the post-quantum key exchange gave 1.5 ms, within the runs' spread, and it stays on.
