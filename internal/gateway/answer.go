package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxPooledBytes is the largest answer whose memory is used again.
const maxPooledBytes = 64 << 10

// answer is an HTTP answer being made. Only checked text goes in a header.
type answer struct {
	status  int
	headers []field
	body    []byte
	// members is JSON to go with a problem, if any. Each begins with a comma.
	members []byte
	// wire is for its carrier to encode it in.
	wire []byte
}

// field is a header of an answer.
type field struct {
	name, text string
	number     uint64
	kind       fieldKind
}

type fieldKind uint8

const (
	// A recurring field has one of a few texts, so HTTP/2 sends each only once.
	recurring fieldKind = iota
	varying
	numeric
)

var answers = sync.Pool{New: func() any { return new(answer) }}

func newAnswer() *answer {
	a := answers.Get().(*answer)
	a.status, a.headers, a.body, a.members = http.StatusOK, a.headers[:0], a.body[:0], nil
	return a
}

func (a *answer) release() {
	if max(cap(a.wire), cap(a.body)) <= maxPooledBytes {
		answers.Put(a)
	}
}

func (a *answer) header(name, text string) {
	a.headers = append(a.headers, field{name: name, text: text})
}

func (a *answer) varyingHeader(name, text string) {
	a.headers = append(a.headers, field{name: name, text: text, kind: varying})
}

func (a *answer) numberHeader(name string, n uint64) {
	a.headers = append(a.headers, field{name: name, number: n, kind: numeric})
}

func (a *answer) setJSON(body []byte) {
	a.header("Content-Type", "application/json")
	a.body = body
}

// finish adds the headers that every answer has.
func (a *answer) finish(now time.Time, withBody bool) {
	a.varyingHeader("Date", dateOf(now))
	// A cache on the way would give out an old balance, and to callers who have no token.
	a.header("Cache-Control", "no-store")
	a.numberHeader("Content-Length", uint64(len(a.body)))
	if !withBody {
		a.body = a.body[:0]
	}
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

// dateOf formats each second once.
func dateOf(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}
