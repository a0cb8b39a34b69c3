# A caller could choose keys that slow its cell

Known from [the cost of checks](../cost-of-checks.md): the index of unapplied changes used xxhash with no seed, since a pure package may draw nothing. Keys made to collide cost each lookup a pass over all of them.

The store now draws a seed at each start, and passes `maphash` in. No result depends on the hash, so the simulator keeps the plain one. In `TestKeysThatAreMadeToCollideAreSpread`, 512 keys that share one bucket under xxhash must get at least 128.

A seeded xxhash would have needed only a number, but it is not designed to resist chosen input. The cost is a call through a function value for each lookup and change, on the request's path. It was not timed.
