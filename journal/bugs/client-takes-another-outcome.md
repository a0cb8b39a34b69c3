# A client's error matched another call's outcome

An independent tester of the clients ran transfers under an `errgroup`, on ee73f9b. One was declined, and those in flight then matched `ErrInsufficientFunds` and `ErrNotApplied` as well as
`ErrOutcomeUnknown`. They had been paid: 133 of 133.

The group cancels its context with the first error as the cause, `net/http` returns that cause, and `Error.Unwrap` exposed it. Dropping `Unwrap` would have broken matches on
`context.Canceled` and on network errors. So an attempt puts the context's own error in the cause's place, while it waits for an answer and while it reads one. It costs nothing.

Test: `TestACallDoesNotTakeTheOutcomeOfTheOneThatCancelledIt`.
