package eventloop

import (
	"bytes"
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// maxAheadBytes is how much input a TLS close is found behind. The kernel's buffer hides a FIN behind about as much.
const maxAheadBytes = 64 << 10

// Gone reports whether the peer has hung up, or at least finished sending. It asks the kernel, since the loop may be far behind.
//
// A TLS peer may send close_notify and keep its socket open. That alert is encrypted like any
// other record, so the input before it is read, and kept for Read.
func (c *Conn) Gone() bool {
	// A duplex connection is read all the time.
	if c.tls == nil || c.listening {
		return poll.HungUp(c.fd)
	}
	if c.drained && !rawio.Ready(c.fd, unix.POLLIN) {
		return false // A FIN or a reset would have made it readable too.
	}
	return poll.HungUp(c.fd) || c.readAhead()
}

// readAhead reports whether it met the end of the input.
func (c *Conn) readAhead() (ended bool) {
	c.dry = false
	ahead, room := bytes.NewBuffer(c.ahead), int64(maxAheadBytes-len(c.ahead))
	n, err := io.CopyN(ahead, c.tls, room)
	c.textRead += n
	if n > 0 {
		c.ahead = ahead.Bytes()
		c.account()
	}
	waits := errors.Is(err, ErrWouldBlock)
	c.drained = waits && len(c.ahead) == 0
	return err != nil && !waits
}

// takeAhead moves to p the input that Gone has read.
func (c *Conn) takeAhead(p []byte) (n int) {
	if c.ahead == nil {
		return 0
	}
	n = copy(p, c.ahead)
	c.ahead = append(c.ahead[:0], c.ahead[n:]...)
	if len(c.ahead) == 0 {
		c.ahead = nil
		c.account()
	}
	return n
}
