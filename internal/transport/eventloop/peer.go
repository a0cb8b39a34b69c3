package eventloop

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// Peer returns the other end's address, or "" if the connection has ended. It takes a system
// call, and may be called without holding the connection.
func (c *Conn) Peer() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ""
	}
	switch peer, _ := unix.Getpeername(c.fd); peer := peer.(type) { // A failure gives neither type.
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(peer.Addr).String()
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(peer.Addr).Unmap().String()
	}
	return ""
}
