package s3test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// pageNames is small, so that most listings have several pages.
const pageNames = 20

// Mock is a bucket in memory that lists as the least helpful servers do: by age, and
// from the beginning wherever it is asked to start. Its ETags are no digests, as with encryption.
type Mock struct {
	server *httptest.Server

	mu      sync.Mutex
	objects map[string][]byte
	byAge   []string
	proxy   Proxy
	hidden  func(name string) bool
}

// Proxy stands before a Mock's storage. It may pass a call on, spoil the answer, or give its own.
type Proxy func(w http.ResponseWriter, r *http.Request, storage http.Handler)

// NewMock serves for as long as the test, on the loopback address. It puts fixed keys in the environment.
func NewMock(t *testing.T) *Mock {
	setKeys(t)
	m := &Mock{objects: map[string][]byte{}}
	m.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.mu.Lock()
		proxy := m.proxy
		m.mu.Unlock()
		if proxy != nil {
			proxy(w, r, http.HandlerFunc(m.serve))
		} else {
			m.serve(w, r)
		}
	}))
	inProcess.Store(m.inProcessHost(), m.server.Config.Handler)
	t.Cleanup(func() {
		inProcess.Delete(m.inProcessHost())
		m.server.Close()
	})
	return m
}

// URL returns that of a prefix.
func (m *Mock) URL(prefix string) string { return urlOf(m.server.Listener.Addr().String(), prefix) }

// SetProxy sends later calls through a proxy, or through none if that is nil.
func (m *Mock) SetProxy(p Proxy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.proxy = p
}

// Hide leaves some objects out of later listings, or none if hidden is nil.
func (m *Mock) Hide(hidden func(name string) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hidden = hidden
}

func (m *Mock) serve(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	name := strings.TrimPrefix(r.URL.Path, "/"+bucket+"/")
	switch data, found := m.objects[name]; {
	case r.URL.Query().Has("list-type"):
		_ = xml.NewEncoder(w).Encode(m.list(r.URL.Query()))
	case r.Method == http.MethodPost:
		m.remove(body)
		fmt.Fprint(w, "<DeleteResult></DeleteResult>")
	case r.Method == http.MethodPut:
		m.objects[name] = body
		if !found {
			m.byAge = append(m.byAge, name)
		}
		w.Header().Set("ETag", `"opaque"`)
	case found && startsBeyond(r, data):
		http.Error(w, "<Error><Code>InvalidRange</Code></Error>", http.StatusRequestedRangeNotSatisfiable)
	case found:
		w.Header().Set("ETag", `"opaque"`)
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func startsBeyond(r *http.Request, data []byte) bool {
	var first int
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
	return err == nil && first >= len(data)
}

type object struct {
	Key  string
	Size int
}

func (m *Mock) remove(request []byte) {
	var asked struct{ Object []object }
	_ = xml.Unmarshal(request, &asked)
	for _, o := range asked.Object {
		delete(m.objects, o.Key)
	}
	m.byAge = slices.DeleteFunc(m.byAge, func(name string) bool { return m.objects[name] == nil })
}

type page struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken int
	Contents              []object
	CommonPrefixes        []struct{ Prefix string }
}

func (m *Mock) list(query url.Values) (p page) {
	var names []string
	for _, name := range m.byAge {
		rest, ok := strings.CutPrefix(name, query.Get("prefix"))
		if !ok || m.hidden != nil && m.hidden(name) {
			continue
		}
		if _, beneath, deep := strings.Cut(rest, "/"); !deep || query.Get("delimiter") == "" {
			names = append(names, name)
		} else if folder := strings.TrimSuffix(name, beneath); !slices.Contains(names, folder) {
			names = append(names, folder)
		}
	}
	from, _ := strconv.Atoi(query.Get("continuation-token"))
	to := min(from+pageNames, len(names))
	p.IsTruncated, p.NextContinuationToken = to < len(names), to
	for _, name := range names[min(from, to):to] {
		if strings.HasSuffix(name, "/") {
			p.CommonPrefixes = append(p.CommonPrefixes, struct{ Prefix string }{name})
		} else {
			p.Contents = append(p.Contents, object{name, len(m.objects[name])})
		}
	}
	return p
}
