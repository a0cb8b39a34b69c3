# The simulator blamed a force for leaving out a store that was taken for dead

**Found by** seed 21000041002208 on d8ab982: a standing force planned to keep entry 10/22, while the stores that were up held 19/53.

**Cause.** The checker, not the product. The store with more had been paused for 1.6 s, on links that lost 30%. The leader took it for dead and planned without it, and heard it again before the plan committed.
The checker asked the leader about each store only every 40 ms, and never saw that verdict. The plan gave way to the store 40 ms later, as it should.

**Fix.** The checker also asks at each proposal. Leaving out every paused store would have been simpler, but would excuse a force that passes over one which the leader holds to be up.

**Test.** With only this change, the seed passes on d8ab982. **Cost:** none.
