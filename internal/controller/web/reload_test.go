package web_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAReloadOutlastsAFileThatStopsHalfWay(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	member := httputil.NewSingleHostReverseProxy(must(url.Parse(s.members.Members[0].URL)))
	var stalled atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stalled.Load() != r.URL.Path {
			member.ServeHTTP(w, r)
			return
		}
		whole := httptest.NewRecorder()
		member.ServeHTTP(whole, r)
		w.Header().Set("Content-Type", whole.Header().Get("Content-Type"))
		_, _ = w.Write(whole.Body.Next(10))
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer proxy.Close()
	defer proxy.CloseClientConnections()

	b.do(chromedp.Navigate(proxy.URL + "/#token=any"))
	b.text(`void navigator.serviceWorker.ready.then(() => { window.kept = true })`)
	b.await(`window.kept`)
	for _, path := range []string{"nothing", "/source.js", "/"} {
		stalled.Store(path)
		b.text(`window.before = true`)
		b.do(chromedp.Reload())
		b.await(`!window.before && text('#source').includes('view of frankfurt')`)
		b.await(`(() => { try { document.createElement('p').innerHTML = 'x' } catch { return true } })()`) // The page's policy came with it.
	}
}
