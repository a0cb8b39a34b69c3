// Package web is the live page of a cluster. Its files hold no data: the browser
// reads all of that from the members' admin API, with the admin token.
package web

import (
	"cmp"
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page
var files embed.FS

// policy lets the page run only its own scripts, and forbids them to turn text
// into markup. It may call any address, as it must outlast the member that served it.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src http: https:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Mount adds the page to a server that also answers GET /v1/members.
func Mount(mux *http.ServeMux) {
	page, _ := fs.Sub(files, "page") // The name is valid.
	serve := http.FileServerFS(page)
	guarded := func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		// The file server would drop Cache-Control from its own refusal.
		if _, err := fs.Stat(page, cmp.Or(r.PathValue("file"), ".")); err != nil {
			http.NotFound(w, r)
			return
		}
		serve.ServeHTTP(w, r)
	}
	mux.HandleFunc("GET /{$}", guarded)
	mux.HandleFunc("GET /{file}", guarded)
}
