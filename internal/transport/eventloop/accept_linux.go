package eventloop

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

const (
	// keepAliveSeconds is Go's own default.
	keepAliveSeconds = 15
	// Left alone, the kernel keeps megabytes for a peer that sends and never reads. These
	// bound what waits to be sent, though not what is on its way, and what waits to be read.
	notSentBytes, receiveBytes = 16 << 10, 64 << 10
	// fionread is the ioctl that counts a socket's unread bytes.
	fionread = unix.SIOCINQ
)

// prepare gives a listener the options that its connections inherit, which saves
// system calls for each. None of them is needed for a right answer.
func prepare(listener, maxConns int) {
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	_ = unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds)
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds)
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, notSentBytes)
	_ = unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBytes)

	// Each doubling of the table of descriptors waits until every processor has
	// left the old one. That is better done now than in a rush of connections.
	if fd, err := unix.FcntlInt(uintptr(listener), unix.F_DUPFD_CLOEXEC, maxConns); err == nil {
		_ = unix.Close(fd)
	}
}

func accept(listener int) (int, error) {
	fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// inputHistory returns the time since data last came. Until something is sent, the only round trip
// and retransmissions are the handshake's. One that ended by a SYN cookie may not have been timed.
func inputHistory(fd int) (age time.Duration, slowStart bool) {
	info, err := rawio.TCPInfo(fd)
	if err != nil {
		return 0, false // It fails only for a closed descriptor.
	}
	untimed := info.Min_rtt == math.MaxUint32
	slowStart = untimed || info.Total_retrans > 0 || time.Duration(info.Rtt)*time.Microsecond >= slowHandshake
	return time.Duration(info.Last_data_recv) * time.Millisecond, slowStart
}
