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
