# A failover tried each unreachable standby in turn

Found by an independent tester of the core.

## How it showed

A survivor that was cut off from most other stores was paired with one after another, at up to 8 s each, for over 30 s.

## Cause

Members see only the links between sites. They learnt of a cut between two stores only from a plan that failed on it.

## Fix

Every store keeps a connection to every other, so it knows. Its whole beats now list the stores to which it has none, and a plan over such a link comes last. The list is overlooked for 3 s after either store starts, while it is still dialling.

At first the list counted only after one plan had failed. With slow disks that one plan took 15 s in the simulator, so it now counts from the first, and also ends a plan or a silent pair early if a sound one exists. It costs one byte in a beat while nothing is cut.

## Tests

`TestAFailoverDoesNotTryEachStandbyThatIsOutOfReach`.
