# Stores that get little of a core

**The problem.** [Shedding](shedding.md) ended the collapse, but callers of 1 s still timed out at 80% of the capacity, with empty queues. In that rig each store has an eighth of a core.
