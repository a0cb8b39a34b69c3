# After an archive had moved, `restore --at` took too old a cut

**Found by** an independent tester of the backups, on 7952cbfe.

**How it showed.** An archive was moved by the manual's steps, and the storage's listing of cuts ended after the oldest few. `restore --at` took cut 4 for cut 17, and exited with 0.

**Cause.** A reader finds unlisted manifests by the link from each to the one before. A leader linked only to a manifest that it trusted, and it trusts none that was copied. The reader took the end of the links for the end of the cuts.

**Fix.** A leader's first manifest names the last that was written, sound or not. Where a link is missing all the same, as in an archive that has already moved, the reader looks for manifests by the marks in the log, as it did for releases that linked none.

**The same mistake elsewhere.** A manifest that was lost as the leader changed was named by no other. And a reader passed over a lost manifest even if one named it, and took the cut before. It now refuses, and gives that cut's time.

**Cost.** A few more calls as a member starts to lead.

**Tests:** `TestANewLeadersFirstManifestNamesTheLastOne` and `TestTheCutBeforeALostOneIsNotTakenSilently`.

## Several lost in a row

An independent tester of that fix removed the manifests of cuts 17 and 18. `restore --at` the time of 17 took 16, and exited with 0. The links led to 18, whose loss was treated like a manifest that names none, and a folder's log gives no reason for doubt.
Links that end in a lost manifest are now a doubt, unless that is of the very next cut. The test is `TestTheCutBeforeSeveralLostOnesIsNotTakenSilently`.
