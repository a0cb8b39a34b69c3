# `cell lost` listed a force twice, once as having no lost writes

**Found by** an independent tester, who compared the list with a record of acknowledged deposits after four rounds of forces.

**How it showed.** A cell had three forces or more that awaited a sign-off. The first was listed with its lost writes, and again with "no write can be called lost". The entry with the writes also lacked the count of committed entries that no store could list, and the word that the old pair had not been heard.

**Cause.** A record has room for two forces. The controller gives only the epoch of an earlier one, the stores also what it kept, and the two were taken for different forces.

**Fix.** They are matched by epoch.

**Test:** `TestAForceThatHasLeftTheRecordIsListedOnce`.
