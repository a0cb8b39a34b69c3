package wire

import (
	"time"

	"golang.org/x/sys/unix"
)

// path asks the kernel how the connection's packets fare.
func (s *socket) path() (p pathInfo) {
	s.inspect(func(fd uintptr) bool {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			micros := func(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
			p = pathInfo{micros(info.Rtt), micros(info.Rttvar), micros(info.Min_rtt)}
		}
		return true
	})
	return p
}

// reserveWindow lets the peer send a burst of so many bytes at once. The kernel sizes the receive window by the
// traffic that it has seen, and a larger burst takes a round trip for each window.
//
// Raising the low-water mark makes it grow the buffer, which stays when the mark is lowered again. SO_RCVBUF
// would also stop any further growth, and at the 208 KiB that many systems allow it.
func (s *socket) reserveWindow(bytes int) {
	s.inspect(func(fd uintptr) bool {
		for _, mark := range [...]int{bytes, 1} {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) // Only speed depends on it.
		}
		return true
	})
}
