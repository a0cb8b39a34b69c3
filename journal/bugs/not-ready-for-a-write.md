# A held request could get `not_ready`

**Found by** an independent tester of the clients, by reading. The manual keeps that code for `/readyz`.

A gateway that starts on an old file refuses what it holds once it learns of revocations, and used the nearest 503. It now answers `cell_unavailable`, which callers know as never applied, with the cause in its detail.
Documenting the other code would have asked every caller to learn it. It costs nothing.

**Test:** the one in `internal/gateway/vet_test.go` now checks the code too. Long pages that wait for room are refused in a second place, which `TestPagesThatWaitForRoomAreRefusedLikeThoseThatAreHeld` covers.
