# A caller who half-closed got 504 from a far home

**Symptom.** A caller sent a whole deposit and closed its sending half, as netcat and some proxies do. On an idle lab with twice the usual
distances, deposits to far cells got 504 `outcome_unknown`, though they were applied.

**Cause.** TCP shows a half-close and a close alike, as a FIN. The dispatcher looked for each slow request's caller after 250 ms, and dropped
one that seemed gone. That rule is there so that no write is *sent* for a caller who has left. For one that has been sent it saves nothing.

**Fix.** A request with an attempt under way is not looked at until 2 s after that left. It is still never sent again for a caller who seems
gone, so one who half-closes gets 504 if its cell fails over meanwhile. A write that another caller has repeated is dropped as before, so that a
storm's dead sockets do not pile up behind it.

Sending the first bytes of the answer, to draw a reset from a caller who had really closed, would tell the two apart. It costs a packet for each
hang-up in a storm, and a proxy in front would take the bytes and hide the close, so it was not built.

`TestAWriteThatHasLeftIsAnsweredThoughItsCallerSeemsGoneButIsNotSentAgain` has the case. On the lab all 256 cells' deposits now get 200.

## A reset after the last answer

Closing a socket that has unread input sends a reset, and a client that meets it may never read the answer before it. A 429 with
`Connection: close` could be lost that way. Since 06347e2c each close after an answer ends the sending half first, and reads for up to a second.
That takes a goroutine, unless the peer has closed already. `TestNoResetFollowsACloseOnUnreadInput` has it, with and without TLS.
