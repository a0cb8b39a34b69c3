# A start that failed let an ended archive's cuts expire

**Found by** an independent tester, who read what a consent names and then staged it on real processes.

**How it showed.** The members went back to folders from before a `backup stop`, and rightly removed nothing. The operator ran `backup start --retain 720h` in a copy of the archive that the nodes could not reach. It failed, and put the old setting back. Within 12 s all 11 of the ended archive's cuts were gone, under a retention of 10 s that nobody had asked for.

**Cause.** The leader remembered a start by the archive's id, which a copy shares. So the setting that was put back passed for the operator's.

**Fix.** It remembers the place and the retention too. To forget the start when a setting is put back would not do: the leader sees a new setting up to 250 ms after its commit, and could meanwhile write the consent to the old place.

**Test:** `TestAStartThatFailsInACopyLetsNothingExpireInTheOriginal`.
