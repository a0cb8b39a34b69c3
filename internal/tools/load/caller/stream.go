package caller

import (
	"context"
	"io"
	"net"
	"syscall"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// attached is the descriptor of a socket that Go's poller still waits for.
const attached = -1

// socket is the TCP connection beneath any TLS. Once detached it never waits, but
// returns EAGAIN, which crypto/tls takes for a time-out and so can resume from.
type socket struct {
	net.Conn
	fd int
	// pause, if set, follows each read of a handshake.
	pause func()
	// If it keeps, unsent has what there was no room for, and dry says that another read would find nothing.
	keeps, dry bool
	unsent     []byte
}

func (s *socket) detach() (fd int, err error) {
	s.fd, err = poll.Detach(s.Conn.(*net.TCPConn))
	return s.fd, err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.fd == attached {
		n, err := s.Conn.Read(p)
		if err == nil && s.pause != nil {
			s.pause()
		}
		return n, err
	}
	if s.dry {
		return 0, syscall.EAGAIN
	}
	n, err := rawio.Read(s.fd, p)
	s.dry = s.keeps && n < len(p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.fd == attached {
		return s.Conn.Write(p)
	}
	if s.keeps {
		s.unsent = append(s.unsent, p...)
		return len(p), nil
	}
	n, err := rawio.Write(s.fd, p)
	if n < len(p) && err == nil {
		return n, io.ErrShortWrite // A lone request always fits a sound socket's buffer.
	}
	return n, err
}

func (s *socket) flush() error {
	if len(s.unsent) == 0 {
		return nil
	}
	n, err := rawio.Write(s.fd, s.unsent)
	s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]
	if poll.WouldBlock(err) {
		return nil
	}
	return err
}

func (s *socket) Close() error {
	if s.fd == attached {
		return s.Conn.Close()
	}
	return syscall.Close(s.fd)
}

// Stream is a keep-alive connection that never waits, for an event loop. It
// carries one request at a time, and has no buffer of its own to go cold.
type Stream struct {
	socket socket
	// secure is TLS over the socket, or nil.
	secure net.Conn
	// begun is the start of an answer whose rest has yet to arrive.
	begun []byte
}

// Stream connects, and waits for any handshake. The stream is valid only if
// there is no error, and must be closed once. Unless steps is nil, the handshake
// takes one from it before each stretch of computing.
func (e *Endpoint) Stream(ctx context.Context, steps <-chan struct{}) (s Stream, err error) {
	socket, stream, err := e.dial(ctx, e.tls, steps)
	if err != nil {
		return s, err
	}
	s.socket.fd, err = socket.detach()
	if e.tls != nil {
		s.secure = stream
	}
	return s, err
}

func (s *Stream) conn() net.Conn {
	if s.secure != nil {
		return s.secure
	}
	return &s.socket
}

// FD is the descriptor to poll for an answer.
func (s *Stream) FD() int { return s.socket.fd }

// Send writes a request.
func (s *Stream) Send(request []byte) error {
	_, err := s.conn().Write(request)
	return err
}

// Receive reads what has arrived, and reports whether r now holds a whole answer.
// Many streams may share r.
func (s *Stream) Receive(r *Response) (whole bool, err error) {
	r.wire, s.begun = append(r.wire[:0], s.begun...), nil
	err = r.read(s.conn())
	if poll.WouldBlock(err) {
		s.begun = append(s.begun, r.wire...)
		return false, nil
	}
	return err == nil, err
}

// Close drops the connection, without the farewell of TLS, which could wait. A request that has
// not arrived is dropped too. The kernel would otherwise retransmit it for minutes, and it
// could change a ledger after the run had ended, while that was being checked.
func (s *Stream) Close() {
	dropUndelivered(s.socket.fd)
	_ = s.socket.Close()
}
