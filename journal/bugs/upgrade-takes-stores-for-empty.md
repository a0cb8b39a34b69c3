# An upgrade took whole stores for emptied ones

Found by an independent tester of backups and upgrades, on 7952cbfe.

**How it showed.** With one store missing from an upgrade of 37f6551 or earlier, no cell opened. `status` said that stores which had just migrated all their data were on empty disks.

**Cause.** A folder with no `reservation` counted as blank. Those releases wrote that file only at a leap, if ever.

**Fix.** A start on a log without records now writes the file, as blank. So a folder that has records, no file and no stamp is an earlier release's, and counts as vouched for, as that release's own file does.
Going by the missing stamp alone was argued, and not built: an empty folder that joins in the upgrade is unstamped too, and would become a witness by restarting.

**Cost.** A disk that was emptied under the earlier release, and not refilled before the upgrade, is trusted as that release trusted it.

**Test.** `TestAnUpgradeOfFoldersWithNoReservationGoesOnWithoutOneStore`.
