# A dry run's messages were sent if the application recovered its panic

**Found by** an independent tester of applications, by reading.

**How it showed.** In a test: a message that only a dry run had sent was delivered.

**Cause.** `DryRun` undid its work after the callback returned. The home opens a Machine again after a panic, but cannot see one that the application recovers.

**Fix.** The undoing is deferred, at no cost worth measuring.

**Test.** `TestADryRunThatPanicsIsUndone`.
