# `backup status` passed while no cut could be read

**Found by** an independent tester of the public interfaces, on 7952cbfe.

**How it showed.** A bucket listed the segments, and answered each read with `InvalidObjectState`, as after a lifecycle rule. After 400 refusals in 100 s, the status still passed and there was no finding.

**Cause.** Only a missing or damaged object counted. Any other error ended the check, which was begun again for ever.

| Option | Verdict |
|---|---|
| Take a refusal for damage, so that new snapshots mend it | Rejected by argument. Wrong keys would condemn a sound archive, and the expirer takes a damaged pack to have no cuts |
| Fail while the last check has failed | One lost call would raise an alert until the next check ends, hours later |
| **Ask again for the object that ended the check** | Chosen. After 20 s of refusals `backup status` exits with 1 and `backup_damaged` stands, until the first answer |

**Cost.** One call a second while an object is refused. The backup does not mend itself. An outage of the whole archive now raises `backup_damaged` beside `backup_stale`.

**Test:** `TestUnreadableObjectFailsTheStatusWhileThatLasts`.
