package gateway

import "golang.org/x/sys/unix"

// pollHangUp sees a client's close even behind unread bytes, such as TLS's goodbye.
const pollHangUp = unix.POLLRDHUP
