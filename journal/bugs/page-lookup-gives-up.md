# The page gave up on an account's lookup after one try

**Found** when the page's tests failed twice on an overloaded machine, with no output kept. They were run again on one core beside four busy loops. Four passed, and one failed with "No member could look that up".
Whether that was the cause of the first two failures is not known.

**Cause.** The lookup asked only the member in use, with the 1.5 s of a poll. A poll is repeated and a lookup is not, so a busy browser or a leader that had just stopped made it fail.

**Fix.** It asks every member, takes the first answer, and waits 30 s. Having the test press the key again would have hidden what an operator meets in a failover.

**Cost.** Five small requests for each lookup.

**Test.** `TestAnAccountIsFoundByAnyMemberThatAnswers`.
