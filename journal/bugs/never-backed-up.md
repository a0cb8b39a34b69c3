# A cluster with no backup looked sound

**How it showed.** A cluster that was never backed up had no finding. The alert compared `backup_on` with its highest value of the last day, so it never fired for such a cluster, and cleared itself a day after a `stop`.

**Cause.** Nothing said whether a backup was wanted, so the alert guessed from the past.

**Fix.** One is wanted unless the configuration says `backup: none`. The finding `backup_off` is a notice, so that it fails no check and holds up no restart, and the alert follows it.

b12e7723 refuses a key that it does not know. So `init` gives a cluster its first such key only on the members' word that it is finalized, or with `--unchecked` if none answers. A lab that b12e7723 made does not get the key, and shows the notice.

**Tests:** `TestALackOfBackupIsAFindingThatHoldsUpNoRestart`, `TestInitWritesNoNewKeyUntilTheUpgradeIsFinalized`, and a case of 25 hours in `alerts_test.yml`.
