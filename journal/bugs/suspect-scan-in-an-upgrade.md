# A settled dispute came back beside a standby of ee73f9b

**Found by** an independent tester of the check on what a machine loads, which brought it. It was never released.

A home's outbox was wrong, and the home was outvoted. Later its standby became home beside a store that had not been upgraded. Four sound cells closed as `disputed`, and five sound copies were discarded.

**Cause.** That standby had kept the dispute's key, to have it checked before it opens. It was a scan key with the wrong home's sum, so in a sound state it had a value. A store of ee73f9b finds none for any scan key, and refused the entry.

**Fix.** The home asks about the same range under its own sum, which has no value where the states agree. Dropping the question would have opened a cell on a range that was in dispute.

**Cost:** one more scan, once after such a dispute. **Test:** `TestASuspectScanIsAskedAboutAfresh`.
