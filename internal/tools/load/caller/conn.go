package caller

import (
	"context"
	"fmt"
	"net"
	"time"
)

// Conn is one keep-alive connection, dialled when needed, whose calls wait for
// their answer. It serves one goroutine at a time.
type Conn struct {
	to       *Endpoint
	timeout  time.Duration
	conn     net.Conn
	out      []byte
	lastUsed time.Time
	response Response
}

// Conn returns a connection on which each request may take up to timeout.
func (e *Endpoint) Conn(timeout time.Duration) *Conn { return &Conn{to: e, timeout: timeout} }

// Close drops the connection. The next request dials again.
func (c *Conn) Close() {
	if c.conn != nil {
		_ = c.conn.Close() // Nothing is waiting to be written.
		c.conn = nil
	}
}

// exchange sends c.out and reads the answer.
func (c *Conn) exchange(ctx context.Context) (_ *Response, err error) {
	if c.conn == nil || time.Since(c.lastUsed) >= maxIdle {
		c.Close()
		_, c.conn, err = c.to.dial(ctx, c.to.tls, nil)
		if err != nil {
			return nil, fmt.Errorf("cannot connect: %w", err)
		}
	}
	c.lastUsed, c.response.wire = time.Now(), c.response.wire[:0]
	err = c.conn.SetDeadline(c.lastUsed.Add(c.timeout))
	if err == nil {
		_, err = c.conn.Write(c.out)
	}
	if err == nil {
		err = c.response.read(c.conn)
	}
	if err != nil || c.response.Last {
		c.Close()
	}
	return &c.response, err
}
