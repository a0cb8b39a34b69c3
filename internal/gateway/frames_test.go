package gateway

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// framed is an HTTP/2 client that sends whatever frames a test likes, at flush. It grants no window by itself.
type framed struct {
	*http2.Framer
	net.Conn
	t          testing.TB
	rig        *rig
	out, block bytes.Buffer
	encoder    *hpack.Encoder
	last       uint32
	// got has each stream's status and body, or its reset's code. ended lists those that are over.
	got     map[uint32]string
	ended   map[uint32]bool
	goAways []string
	// mute keeps it from answering pings.
	mute bool
}

func newFramed(t testing.TB, r *rig, conn net.Conn) *framed {
	c := &framed{Conn: conn, t: t, rig: r, got: map[uint32]string{}, ended: map[uint32]bool{}}
	c.Framer, c.encoder = http2.NewFramer(&c.out, conn), hpack.NewEncoder(&c.block)
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(4096, nil), true
	return c
}

func (r *rig) dialHTTP2(t testing.TB, settings ...http2.Setting) *framed {
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", r.address))
	if r.secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	c := newFramed(t, r, conn)
	c.out.WriteString(http2.ClientPreface)
	_ = c.WriteSettings(settings...)
	return c
}

func (c *framed) flush() *framed {
	must(c.out.WriteTo(c.Conn))
	return c
}

// fields sends headers, each as "name: value".
func (c *framed) fields(id uint32, end bool, fields ...string) {
	for _, f := range fields {
		name, value, _ := strings.Cut(f, ": ")
		_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
	}
	part := c.block.Next(1 << 14)
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: part, EndStream: end, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		part = c.block.Next(1 << 14)
		_ = c.WriteContinuation(id, c.block.Len() == 0, part)
	}
}

// open sends the headers of "METHOD PATH", with the wallet token.
func (c *framed) open(line string, end bool, headers ...string) uint32 {
	method, target, _ := strings.Cut(line, " ")
	c.last = (c.last + 1) | 1
	c.fields(c.last, end, append([]string{":method: " + method, ":scheme: http", ":authority: x", ":path: " + target, "authorization: Bearer " + c.rig.wallet}, headers...)...)
	return c.last
}

func (c *framed) body(id uint32, end bool, text string) uint32 {
	for ; len(text) > 1<<14; text = text[1<<14:] {
		_ = c.WriteData(id, false, []byte(text[:1<<14]))
	}
	_ = c.WriteData(id, end, []byte(text))
	return id
}

// pay sends a deposit with a key of its own.
func (c *framed) pay(timeout time.Duration) uint32 {
	key := fmt.Sprintf("idempotency-key: %p-%d", c, c.last)
	return c.body(c.open(deposit, false, key, fmt.Sprint("cellgate-timeout-ms: ", timeout.Milliseconds())), true, five)
}

func (c *framed) reset(id uint32) { _ = c.WriteRSTStream(id, http2.ErrCodeCancel) }

// next takes in a frame. It returns nil once the connection has ended.
func (c *framed) next() http2.Frame {
	frame, err := c.ReadFrame()
	if err == io.EOF { //nolint:errorlint // Only a close between frames is clean.
		return nil
	} else if err != nil {
		c.t.Fatal(err)
	}
	switch id := frame.Header().StreamID; f := frame.(type) {
	case *http2.MetaHeadersFrame:
		c.got[id], c.ended[id] = c.got[id]+f.PseudoValue("status")+" ", f.StreamEnded()
	case *http2.DataFrame:
		c.got[id], c.ended[id] = c.got[id]+string(f.Data()), f.StreamEnded()
	case *http2.RSTStreamFrame:
		c.got[id], c.ended[id] = c.got[id]+f.ErrCode.String(), true
	case *http2.GoAwayFrame:
		c.goAways = append(c.goAways, fmt.Sprint(f.ErrCode, " ", f.LastStreamID))
	case *http2.PingFrame:
		if !f.IsAck() && !c.mute {
			_ = c.WritePing(true, f.Data)
			c.flush()
		}
	}
	return frame
}

// wants reads until a stream has ended, and checks how what it got begins.
func (c *framed) wants(id uint32, start string) string {
	c.t.Helper()
	for c.flush(); !c.ended[id]; {
		if c.next() == nil {
			c.t.Fatalf("the connection ended before stream %d, after %q", id, c.goAways)
		}
	}
	if !strings.HasPrefix(c.got[id], start) {
		c.t.Errorf("stream %d got %.200q, want %q", id, c.got[id], start)
	}
	return c.got[id]
}

// sync returns once the gateway has read all that was sent.
func (c *framed) sync() *framed {
	_ = c.WritePing(false, [8]byte{})
	for c.flush(); ; {
		switch f := c.next().(type) {
		case nil:
			c.t.Fatalf("the connection ended, after %q", c.goAways)
		case *http2.PingFrame:
			if f.IsAck() {
				return c
			}
		}
	}
}

// ends reads until the connection has ended, and checks the GOAWAY frames that came.
func (c *framed) ends(goAways string) {
	c.t.Helper()
	for c.flush(); c.next() != nil; {
		continue
	}
	if got := strings.Join(c.goAways, ", "); got != goAways {
		c.t.Errorf("it ended after %q, want %q", got, goAways)
	}
	c.Close()
}
