package caller

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tune lets a socket take any free port. By default Linux tries every even one
// first, so each dial is slow once 14,000 connections lead to one address. Naming
// a range, which the system's own still narrows, turns that off from Linux 6.8.
func tune(_, _ string, socket syscall.RawConn) error {
	const everyPort = 1 // From port 1, with no upper bound in the high half.
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, everyPort)
	})
}
