package gateway

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// maxPooledBytes is the largest answer whose memory is used again.
const maxPooledBytes = 64 << 10

// answer is an HTTP answer being made. Only checked text goes in a header.
type answer struct {
	status  int
	headers []byte
	body    []byte
	// result is JSON to go with a problem, if any.
	result []byte
	// wire is the whole of it, for one write.
	wire []byte
}

var answers = sync.Pool{New: func() any { return new(answer) }}

func newAnswer() *answer {
	a := answers.Get().(*answer)
	a.status, a.headers, a.body, a.result = http.StatusOK, a.headers[:0], a.body[:0], nil
	return a
}

func (a *answer) release() {
	if max(cap(a.wire), cap(a.body)) <= maxPooledBytes {
		answers.Put(a)
	}
}

func (a *answer) header(name, value string) {
	a.headers = append(append(append(append(a.headers, name...), ": "...), value...), "\r\n"...)
}

func (a *answer) numberHeader(name string, n uint64) {
	a.headers = append(strconv.AppendUint(append(append(a.headers, name...), ": "...), n, 10), "\r\n"...)
}

func (a *answer) setJSON(body []byte) {
	a.header("Content-Type", "application/json")
	a.body = body
}

// encode finishes the answer. Its result is valid until release.
func (a *answer) encode(now time.Time, withBody bool) []byte {
	a.header("Date", dateOf(now))
	// A cache on the way would give out an old balance, and to callers who have no token.
	a.header("Cache-Control", "no-store")
	a.numberHeader("Content-Length", uint64(len(a.body)))
	b := strconv.AppendInt(append(a.wire[:0], answerStart...), int64(a.status), 10)
	b = append(append(append(b, ' '), http.StatusText(a.status)...), "\r\n"...)
	a.wire = append(append(b, a.headers...), "\r\n"...)
	if withBody {
		a.wire = append(a.wire, a.body...)
	}
	return a.wire
}

// answerStart is how every answer begins.
const answerStart = "HTTP/1.1 "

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
