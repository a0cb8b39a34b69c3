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

// dropUndelivered has the socket's close reset the connection, if the peer has yet to acknowledge
// some bytes. Other closes stay as most clients' are.
func dropUndelivered(fd int) {
	if bytes, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err == nil && bytes > 0 {
		_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
}
