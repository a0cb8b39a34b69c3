package s3test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// inProcess has the handler of each Mock, by a host that only this process knows.
var inProcess sync.Map

// InProcessURL is like URL, but its calls use no socket. So they can be made on the clock of package synctest.
func (m *Mock) InProcessURL(prefix string) string { return urlOf(m.inProcessHost(), prefix) }

func (m *Mock) inProcessHost() string {
	return strings.Replace(m.server.Listener.Addr().String(), "127.0.0.1", "mock.invalid", 1)
}

func init() {
	usual := minio.DefaultTransport
	minio.DefaultTransport = func(secure bool) (*http.Transport, error) {
		transport, err := usual(secure)
		if err == nil {
			transport.RegisterProtocol("http", shortcut{})
		}
		return transport, err
	}
}

type shortcut struct{}

func (shortcut) RoundTrip(r *http.Request) (*http.Response, error) {
	handler, found := inProcess.Load(r.URL.Host)
	if !found {
		return nil, http.ErrSkipAltProtocol
	}
	r = r.Clone(r.Context())
	if r.Body == nil {
		r.Body = http.NoBody
	}
	defer r.Body.Close()
	answer, trace := httptest.NewRecorder(), httptrace.ContextClientTrace(r.Context())
	if trace != nil && trace.GotConn != nil { // A reading is paced by the time from this to the first byte.
		trace.GotConn(httptrace.GotConnInfo{})
	}
	time.Sleep(time.Microsecond) // No answer takes no time, as it would on that clock.
	handler.(http.Handler).ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	if trace != nil && trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte()
	}
	return answer.Result(), nil
}
