package s3test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"time"
)

const notice = "<html><body><h1>Back soon</h1></body></html>"

// Faults has what can go wrong on the way to a bucket, by name. None harms an object.
var Faults = map[string]Proxy{
	"plain 404":    answer(http.StatusNotFound, "no route\n"),
	"empty 404":    answer(http.StatusNotFound, ""),
	"HTML 404":     answer(http.StatusNotFound, notice),
	"HTML 403":     answer(http.StatusForbidden, notice),
	"HTML 302":     answer(http.StatusFound, notice),
	"HTML 502":     answer(http.StatusBadGateway, notice),
	"S3's own 503": answer(http.StatusServiceUnavailable, "<Error><Code>ServiceUnavailable</Code></Error>"),
	"HTML 200":     answer(http.StatusOK, notice),
	"empty 200":    answer(http.StatusOK, ""),
	"error in 200": answer(http.StatusOK, "<Error><Code>InternalError</Code></Error>"),
	"reset before": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"reset after": func(_ http.ResponseWriter, r *http.Request, storage http.Handler) {
		storage.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	},
	"body broken off":        halve(false),
	"body quietly cut short": halve(true),
}

// answer has the headers that a web server gives a file.
func answer(status int, body string) Proxy {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if body != "" {
			w.Header().Set("ETag", `"page"`)
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// halve passes on half of each body. If it does so quietly, no length gives that away.
func halve(quietly bool) Proxy {
	return func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		whole := httptest.NewRecorder()
		storage.ServeHTTP(whole, r)
		maps.Copy(w.Header(), whole.Header())
		w.Header().Set("Content-Length", fmt.Sprint(whole.Body.Len()))
		if quietly {
			w.Header().Del("Content-Length")
		}
		w.WriteHeader(whole.Code)
		_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	}
}
