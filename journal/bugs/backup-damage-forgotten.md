# A restart of the members forgot that kept cuts were damaged

**Found by** an independent tester of the backup's fixes. No release had the finding that it concerns.

**How it showed.** A bundle was deleted, and `status` said `backup_damaged`. After the members restarted it said nothing, though cuts within `--retain` still could not be restored.

**Cause.** The word lived only in the members' memory, and only the newest cut is ever checked again.

**Fix.** The leader writes it to the archive, and each tenure reads it. The replicated state was rejected: its layout must stay readable by the previous release, and a restore of the members would lose the word too.

**Test.** `TestDamageIsRememberedThroughARestart`.
