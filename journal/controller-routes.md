# Pushing routes without slowing the controller

A member may have 400 to 2,000 gateways and one core, and the same loop hears the beats on which a
verdict rests. Each gateway subscribes once a second and again after each change, so a failover
brings 2,000 pushes and 2,000 confirmations just when the loop matters most.

These choices were reasoned, not measured against their alternatives:

- **Each member pushes what it applies,** instead of the leader pushing to all. The commit has to
  cross the wide area anyway, and this way it crosses four times and not 1,600.
- **Publish before the sync.** A committed entry is on three disks already, so a member's own sync
  adds nothing to it.
- **Gateways are written to outside the loop,** 64 at a time with a yield in between. Go would
  otherwise run thousands of woken writers before the loop.
- **Subscribes have their own queue, and are answered 100 to a tick.** A reconnecting fleet then
  costs a bounded share of the core, and cannot displace a beat. 2,000 take 200 ms.
- **Gateway counts ride on gossip,** so the leader's status covers the fleet without waiting for a
  member that may be cut off.

On [real one-core machines](real-machines.md) a packet cost far more, and writing to 400 gateways left a member no time for the failover. So where a
site has more than two stores, the member pushes to those and they push to the gateways (`524ec6c`). The rest of this page is about smaller sites.

Each commit first woke a gateway three times: for the push, for a confirmation 20 ms later, and for the member's answer to that.
A confirmation that crossed the next push drew the whole table. In a failback, with several commits a second, that was most of what
2,000 nearly idle gateways did. A push is now confirmed in the same wake-up, and the confirmation is not answered. Leaving it to the
next second's subscription would save one more message, but `cellgate status` could then not time the push. [Routing](scale-routing.md#timing-the-push) has the measurements.
