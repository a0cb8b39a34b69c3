# With appkit, bodies that were too long filled a gateway before it refused them

**Found by** an independent tester of applications. 32 bodies of 1 MB, each a list of empty structs, took a gateway from 25 MiB to 3.9 GiB for 45 s, and 15% of other callers failed. ee73f9b took 3 GiB for 11 s.

**Cause.** The limit of 64 KiB was checked last, after the body had been decoded, encoded and decoded again. ee73f9b measured the input's own encoding, so that spaces did not count, and that order had been kept.

**Fix.** The body is measured first, without its spaces. Keeping the old measure beside a looser early limit would only move the threshold.

**Cost.** A body over 64 KiB that would encode as less, by `omitempty`, is now refused. The manual's limit never allowed it.

**Test:** `TestAnInputThatIsTooLongIsRefusedUndecoded`.
