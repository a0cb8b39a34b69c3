# A proxy's 404 was taken for a lost object

**How it showed.** While one of two proxies answered with a plain 404, the leader raised `backup_damaged` and had all 256 snapshots taken again.

**Cause.** minio-go 7.4.1 makes up `NoSuchKey` for any 404 whose body it cannot parse. Reading its source showed more of the kind:

| Answer | Was taken for | Now |
|---|---|---|
| Any 404 | a missing object | An error must be S3's own, with a code. A `HEAD` has no body to tell by, so a look reads the object's first bytes |
| A page with 200, to a put | a stored object, which was later "missing" | It must be empty and have an ETag |
| A page with 200, or a body cut short with no length, to a get | a damaged object | A wrong checksum counts only if a second read agrees, and the storage's digest or listed size does too |
| A short listing | a shrunken folder, and `backup_damaged` until a survey of hours had ended | The folder's first or last object is asked for by name. The finding also ends once a listing is whole again |
| Any fault that outlasted three quick tries, or broke a body | the end of a restore, export or feed | They repeat the call for 10 minutes, and wait for an unmounted folder |

**Rejected.** More looks alone: a fault on half of all calls passes three looks at one object in eight. The ETag alone: with SSE-KMS it is no digest, and a disk that rots under it would never be mended.
To require the first line of an object: an object that really was emptied would never be mended either.

**Guessed wrong.** Nodes seemed to need no repeats, as they have a next round. But with a fault on one call in eight no cut came in 60 s: one broken download failed a whole check, and the next check was longer.
A node now tries a garbled download four times.

**Left.** A proxy that forges S3's `NoSuchKey`, or alters the same bytes of every download, on three looks a second apart, cannot be told from the storage.
A listing that leaves out only objects in the middle of a folder, twice running, shows as a shrunken folder while it does so.

**Tests.** `TestNoFaultOnTheWayIsTakenForTheStoragesWord` and `TestPatientReaderOutlastsAFaultAtAnyCall`, each with 14 faults; `TestShortListingIsNoLastingLoss`; `TestBackupAndRestoreThroughAFaultyProxy`, on real processes.
