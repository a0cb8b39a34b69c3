package caller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/transport/h2"
)

// maxUnsentBytes is how much a connection may keep for a gateway that does not read, and still take requests.
const maxUnsentBytes = 1 << 20

var errNoHTTP2 = errors.New("the gateway does not offer HTTP/2")

// Multiplex speaks HTTP/2 on a Stream. Nothing waits, and requests leave together at Flush.
type Multiplex struct {
	to      *Endpoint
	socket  *socket
	conn    net.Conn
	session *h2.Session
	scratch []byte
	spare   []*Response
}

// Multiplex is Endpoint.Stream for HTTP/2. The stream is only to be polled and closed.
func (e *Endpoint) Multiplex(ctx context.Context, steps <-chan struct{}) (s Stream, _ *Multiplex, err error) {
	m, err := e.dialHTTP2(ctx, steps)
	if err != nil {
		return s, nil, err
	}
	m.socket.keeps = true
	s.socket.fd, err = m.socket.detach()
	return s, m, err
}

func (e *Endpoint) dialHTTP2(ctx context.Context, steps <-chan struct{}) (m *Multiplex, err error) {
	m = &Multiplex{to: e, session: h2.NewClient()}
	m.socket, m.conn, err = e.dial(ctx, e.tls2, steps)
	if secure, ok := m.conn.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol != http2.NextProtoTLS {
		err = errors.Join(errNoHTTP2, m.socket.Close())
	}
	return m, err
}

// A Caller is told once how its call ended, unless it hangs up first.
type Caller interface {
	// Answered's argument is valid during the call.
	Answered(*Response)
	// Failed says whether the gateway is known to have ignored the request.
	Failed(ignored bool)
}

// Call is a request in progress on a Multiplex.
type Call struct {
	Caller   Caller
	on       *Multiplex
	id       uint32
	response *Response
}

// CanSend reports whether there is room for another call.
func (m *Multiplex) CanSend() bool {
	return m.session.CanOpen() && len(m.socket.unsent) < maxUnsentBytes
}

// Spent reports whether there never will be.
func (m *Multiplex) Spent() bool { return m.session.Spent() }

// Calls is the number in progress.
func (m *Multiplex) Calls() int { return m.session.Streams() }

// begin opens a call's stream, and gathers the headers that every request has.
func (m *Multiplex) begin(c *Call, method string, path []byte) {
	s := m.session
	c.on, c.id, c.response = m, s.Open(c), nil
	s.Recurring(":method", method)
	s.Recurring(":scheme", m.to.scheme)
	s.Recurring(":authority", m.to.host)
	s.Varying(":path", path)
	s.Recurring("authorization", m.to.authorization)
}

// Send begins a call.
func (m *Multiplex) Send(c *Call, run history.Run, r *history.Request) {
	s := m.session
	m.scratch = m.to.appendPath(m.scratch[:0], run, r)
	m.begin(c, methodOf(r), m.scratch)
	if r.Stamp != 0 {
		s.Number("cellgate-epoch", uint64(r.Stamp))
	}
	m.scratch = m.scratch[:0]
	if r.Op.Writes() {
		s.Varying("idempotency-key", run.AppendKey(m.scratch, r.Key))
		s.Recurring("content-type", "application/json")
		m.scratch = m.to.appendBody(m.scratch, r)
		s.Number("content-length", uint64(len(m.scratch)))
	}
	s.Send(c.id, m.scratch)
}

// HangUp resets a call that is in progress.
func (c *Call) HangUp() { c.on.session.Reset(c.id, http2.ErrCodeCancel) }

// Flush writes what the socket has room for, and reports whether that was all.
func (m *Multiplex) Flush() (all bool, err error) {
	if out := m.session.Output(); len(out) > 0 {
		_, err = m.conn.Write(out)
	}
	err = cmp.Or(err, m.socket.flush())
	return len(m.socket.unsent) == 0, err
}

// Receive reads what has arrived through buf, and tells the Callers. A Flush must follow.
// It calls between after each read, when buf is free for other use.
func (m *Multiplex) Receive(buf []byte, between func()) error {
	for m.socket.dry = false; ; between() {
		n, err := m.conn.Read(buf)
		if err := m.session.Receive(buf[:n]); err != nil {
			return err
		}
		if poll.WouldBlock(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Abandon fails every call, as the connection has been closed.
func (m *Multiplex) Abandon() { m.session.Close() }

// Headers implements h2.Receiver.
func (c *Call) Headers(fields []hpack.HeaderField, end bool) {
	if m := c.on; c.response == nil {
		if len(m.spare) == 0 {
			m.spare = append(m.spare, new(Response))
		}
		r := m.spare[len(m.spare)-1]
		*r = Response{Cell: -1, Site: r.Site[:0], Body: r.Body[:0], scanner: r.scanner}
		c.response, m.spare = r, m.spare[:len(m.spare)-1]
	}
	var unused framing
	for i := range fields {
		header(c.response, fields[i].Name, fields[i].Value, &unused)
	}
	c.Data(nil, end)
}

// Data implements h2.Receiver.
func (c *Call) Data(p []byte, end bool) {
	m, r := c.on, c.response
	if r == nil || len(r.Body)+len(p) > maxAnswerBytes {
		c.HangUp()
		c.Caller.Failed(false)
		return
	}
	r.Body = append(r.Body, p...)
	if end {
		c.Caller.Answered(r)
		m.spare = append(m.spare, r)
	}
}

// Reset implements h2.Receiver.
func (c *Call) Reset(code http2.ErrCode) { c.Caller.Failed(code == http2.ErrCodeRefusedStream) }
