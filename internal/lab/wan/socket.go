package wan

import (
	"errors"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func wouldBlock(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// acceptSocket takes the next connection out of the hands of Go's poller. The
// socket keeps what Go has set: it does not block, nor delay small writes.
func acceptSocket(listener *net.TCPListener) (fd int, err error) {
	conn, err := listener.AcceptTCP()
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close() }()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	if err := raw.Control(func(s uintptr) { fd, err = unix.FcntlInt(s, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return 0, err
	}
	return fd, err
}

// dialSocket starts a connection, and returns before it is made.
func dialSocket(to netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	unix.CloseOnExec(fd)
	err = errors.Join(unix.SetNonblock(fd, true), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) && !errors.Is(err, unix.EINTR) {
		_ = unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

// stampArrivals asks the kernel to note when bytes reach a socket. Their delay
// then runs from that moment, however long the loop took to read them.
func stampArrivals(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) // Only accuracy depends on it.
}

// maxWaited bounds the trust in a stamp, which is from the wall clock.
const maxWaited = 10 * time.Millisecond

// receiver is room for the control message that carries a stamp.
type receiver struct {
	header unix.Cmsghdr
	stamp  unix.Timeval
}

// receive reads a socket, and says how long the last byte read had waited.
func (r *receiver) receive(fd int, buf []byte) (n int, waited time.Duration, err error) {
	control := unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Sizeof(*r))
	n, controlBytes, _, _, err := unix.Recvmsg(fd, buf, control, 0)
	if err == nil && controlBytes == len(control) && r.header.Type == unix.SCM_TIMESTAMP {
		waited = min(max(0, time.Since(time.Unix(r.stamp.Unix()))), maxWaited)
	}
	return n, waited, err
}
