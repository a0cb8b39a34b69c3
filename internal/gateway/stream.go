package gateway

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/transport/h2"
)

// stream carries one request of an HTTP/2 connection. The session calls it under multiplex.mu.
type stream struct {
	conn *multiplex
	id   uint32
	// gone says that the stream has been reset, or its connection closed. It is set under multiplex.mu.
	gone atomic.Bool
	// whole says that no more of the request is wanted.
	whole bool
	// in is borrowed until then. refusal is the answer, if that is then clear.
	in      *incoming
	refusal *problem
	// entry is where the session first kept the stream.
	entry *h2.Entry
	exchange
}

// incoming is what has arrived of a request.
type incoming struct {
	// request is nil until the headers have come. It and method point into text.
	request            *request
	method, text, body []byte
	// length is the Content-Length, or -1.
	length int64
	// counted is what it has added to intake.grown.
	counted int
}

var (
	streams   = sync.Pool{New: func() any { return new(stream) }}
	incomings = sync.Pool{New: func() any { return new(incoming) }}
)

func (c *multiplex) openLocked(id uint32) h2.Receiver {
	c.opened++
	if c.swamped || c.inProgress >= maxInProgress || c.hasHadItsShare() {
		return c.refuse(id)
	}
	s := streams.Get().(*stream)
	s.conn, s.id, s.whole, s.in = c, id, false, incomings.Get().(*incoming)
	s.gateway, s.socket, s.carrier = c.gateway, c.socket, s
	s.gone.Store(false)
	s.entry = c.session.EntryOf(id)
	s.begin(cmp.Or(c.session.ArrivingSince(), c.now))
	c.inProgress++
	return s
}

func (s *stream) deserted() bool { return s.gone.Load() || s.request.Write && s.conn.deaf() }

// Reset implements h2.Receiver.
func (s *stream) Reset(http2.ErrCode) {
	s.gone.Store(true)
	s.conn.haste.note(s.conn.readAt)
	if driverOf(s.conn.socket).Loop.Behind() {
		s.conn.gateway.noteGaveUp()
	}
	s.finish(nil)
}

// malformed ends a stream whose frames are no HTTP request.
func (s *stream) malformed() {
	s.conn.session.Reset(s.id, http2.ErrCodeProtocol)
	s.Reset(http2.ErrCodeProtocol)
}

// finish has the request started, or refused, once the connection's input has been read. It
// checks it at once, so that the next can be read into the same memory while that is in the cache.
func (s *stream) finish(refusal *problem) {
	if s.whole {
		return
	}
	in := s.in
	s.whole, s.in, s.reading = true, nil, s.conn.now.Sub(s.began)
	s.conn.grown -= in.counted
	if refusal == nil && s.reading >= transferTimeout {
		refusal = errSlow
	}
	if refusal == nil && !s.gone.Load() {
		in.request.text = in.body
		refusal = s.safely(func() *problem { return s.accept(in.request, in.method) })
	}
	in.release()
	s.refusal, s.conn.finished = refusal, append(s.conn.finished, s)
}

// Headers implements h2.Receiver.
func (s *stream) Headers(fields []hpack.HeaderField, end bool) {
	if s.whole {
		return
	}
	if s.in.request != nil {
		s.trailers(fields, end)
		return
	}
	method, target, ordinary := requestLine(fields)
	s.head = method == http.MethodHead
	size := lineBytes(fields)
	if size > maxHeaderBytes {
		s.finish(errLongHeader)
		return
	}
	s.conn.expanded += size
	in := s.in
	in.text = slices.Grow(in.text, size) // The request would keep each array that the text outgrew.
	in.method, in.length = in.keep(method), -1
	in.request = newRequest(s.gateway.api, in.keep(target), nil)
	wellFormed, expects, p := s.sortHeaders(ordinary)
	if p == nil && !httpguts.ValidHeaderFieldValue(target) {
		p = invalid("the path must hold no control character")
	}
	if p == nil {
		p = s.allowBody(in.length)
	}
	switch {
	case !wellFormed || target == "":
		s.malformed()
	case p != nil:
		s.finish(p)
	case end:
		s.Data(nil, true)
	default:
		in.counted = s.keptBytes()
		s.conn.unfinished, s.conn.grown = append(s.conn.unfinished, s), s.conn.grown+in.counted
		if expects {
			s.conn.session.Recurring(":status", "100")
			s.conn.session.SendInterim(s.id)
		}
	}
}

// requestLine takes the pseudo-headers off the fields. The target is empty unless they are as HTTP/2 requires.
func requestLine(fields []hpack.HeaderField) (method, target string, rest []hpack.HeaderField) {
	var scheme, authority string
	for rest = fields; len(rest) > 0 && rest[0].IsPseudo(); rest = rest[1:] {
		var part *string
		switch rest[0].Name {
		case ":method":
			part = &method
		case ":path":
			part = &target
		case ":scheme":
			part = &scheme
		case ":authority":
			part = &authority
		}
		if part == nil || *part != "" {
			return "", "", nil
		}
		*part = rest[0].Value
	}
	if method == "" || scheme == "" || !strings.HasPrefix(target, "/") && target != "*" {
		return "", "", nil
	}
	return method, target, rest
}

// lineBytes is about the fields' size in HTTP/1, so that one limit holds for both protocols.
func lineBytes(fields []hpack.HeaderField) (n int) {
	for i := range fields {
		n += len(fields[i].Name) + len(": \r\n") + len(fields[i].Value)
	}
	return n
}

// sortHeaders also reports whether the caller expects to be asked for the body.
func (s *stream) sortHeaders(fields []hpack.HeaderField) (wellFormed, expects bool, p *problem) {
	in := s.in
	for _, f := range fields {
		name, valid := in.keepName(f.Name)
		switch f.Name {
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			valid = false
		case "te":
			valid = f.Value == "trailers"
		case "expect":
			expects = true
		case "content-length":
			n, err := strconv.ParseUint(f.Value, 10, 63)
			valid, in.length = err == nil && in.length < 0, int64(n)
		}
		if !valid {
			return false, false, nil
		}
		if !httpguts.ValidHeaderFieldValue(f.Value) {
			p = invalid("%s must hold no control character", shorten(name))
			continue
		}
		in.request.headers.add(name, bytes.TrimFunc(in.keep(f.Value), isBlank), &s.ids)
	}
	return true, expects, p
}

func isBlank(r rune) bool { return r == ' ' || r == '\t' }

func (in *incoming) keep(text string) []byte {
	in.text = append(in.text, text...)
	return in.text[len(in.text)-len(text) : len(in.text) : len(in.text)]
}

// keepName returns a header's name in its canonical form. HTTP/2 allows no capital.
func (in *incoming) keepName(lower string) (name []byte, valid bool) {
	name, valid = in.keep(lower), httpguts.ValidHeaderFieldName(lower)
	for i, b := range name {
		if 'A' <= b && b <= 'Z' {
			valid = false
		} else if 'a' <= b && b <= 'z' && (i == 0 || name[i-1] == '-') {
			name[i] -= 'a' - 'A'
		}
	}
	return name, valid
}

func (s *stream) trailers(fields []hpack.HeaderField, end bool) {
	switch {
	case !end || len(fields) > 0 && fields[0].IsPseudo():
		s.malformed()
	case len(fields) > 0:
		s.finish(invalid("%s must be a header, and not a trailer", shorten([]byte(fields[0].Name))))
	default:
		s.Data(nil, true)
	}
}

func (s *stream) allowBody(size int64) *problem {
	switch {
	case size > maxBodyBytes:
		return errTooLarge
	case size > smallBodyBytes && !s.hasToken(s.in.request.headers.authorization):
		return errUnauthorized
	}
	return nil
}

// Data implements h2.Receiver.
func (s *stream) Data(p []byte, end bool) {
	if s.whole {
		return
	}
	in := s.in
	size := int64(len(in.body) + len(p))
	switch refusal := s.allowBody(size); {
	case in.length >= 0 && (size > in.length || end && size < in.length):
		s.malformed()
	case refusal != nil:
		s.finish(refusal)
	case size > largeRequestBytes && !s.large && !s.beginLarge():
		s.finish(errOverloaded.because(errTooManyLarge.Error()))
	default:
		in.body = append(in.body, p...)
		if end {
			s.finish(nil)
		}
	}
}

// start answers a request that has been checked, or has it run.
func (s *stream) start(inTurn bool) {
	if !s.gone.Load() {
		s.proceed(s.refusal, inTurn)
		return
	}
	s.endLarge()
	s.send(nil)
}

func (in *incoming) release() {
	if in.request != nil {
		in.request.release()
	}
	if max(cap(in.text), cap(in.body)) <= smallBodyBytes {
		*in = incoming{text: in.text[:0], body: in.body[:0]}
		incomings.Put(in)
	}
}

func (s *stream) fetch() { prefetch.Value(s.entry) }

// send leaves the answer for the connection's next write. A stream that has gone needs none.
func (s *stream) send(a *answer) {
	c := s.conn
	c.mu.Lock()
	if !s.gone.Load() {
		a.encodeHTTP2(&c.session.Block)
		c.session.Send(s.id, a.body)
	}
	c.inProgress--
	if c.inProgress == 0 {
		c.idleSince = time.Now()
	}
	awake := c.awake
	c.awake, c.leaving = true, c.leaving || s.last
	c.mu.Unlock()
	if !awake {
		c.socket.Nudge()
	}
	if !s.last { // After a panic the dispatcher may yet answer it.
		s.progress = progress{}
		streams.Put(s)
	}
}

func (a *answer) encodeHTTP2(b *h2.Block) {
	if a.status == http.StatusOK {
		b.Recurring(":status", "200")
	} else {
		b.Number(":status", uint64(a.status))
	}
	for i := range a.headers {
		switch f := &a.headers[i]; f.kind {
		case recurring:
			b.Recurring(f.name, f.text)
		case varying:
			b.Varying(f.name, []byte(f.text))
		case numeric:
			b.Number(f.name, f.number)
		}
	}
}
