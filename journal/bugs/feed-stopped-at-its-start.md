# A feed that was stopped as it started exited with 1

**How it showed.** A SIGTERM in its first moments gave "context canceled".

**Cause.** Only the feed's loop took a signal for its end. One that came while it opened the archive, or gave rows again, was reported as an error. No row was lost.

**Fix.** Those steps end as the loop does. It costs nothing.

**Test.** `TestAFeedThatIsStoppedAsItStartsExitsCleanly` fails without the fix.
