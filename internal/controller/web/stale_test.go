package web_test

import (
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// slowLink is a listener whose connections, while it is slow, deliver 30 kB a second. A status then takes 6 s or more.
type slowLink struct {
	net.Listener
	slow atomic.Bool
}

type slowConn struct {
	net.Conn
	link *slowLink
}

func (l *slowLink) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return slowConn{c, l}, err
}

func (c slowConn) Write(b []byte) (sent int, err error) {
	for sent < len(b) && err == nil {
		if c.link.slow.Load() {
			time.Sleep(time.Second / 60)
		}
		var n int
		n, err = c.Conn.Write(b[sent:min(sent+500, len(b))])
		sent += n
	}
	return sent, err
}

func TestAnAnswerThatWasLongOnItsWayIsNotLive(t *testing.T) {
	t.Parallel()
	for scheme, start := range map[string]func(*httptest.Server){"http": (*httptest.Server).Start, "https": (*httptest.Server).StartTLS} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			b, s := openBrowser(t, chromedp.Flag("ignore-certificate-errors", true)), newScript(t)
			proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(must(url.Parse(s.members.Members[0].URL))))
			link := &slowLink{Listener: proxy.Listener}
			proxy.Listener = link
			start(proxy)
			defer proxy.Close()
			defer link.slow.Store(false)
			s.members.Members = s.members.Members[:1]
			s.members.Members[0].URL = proxy.URL
			s.open(b)
			b.await(`text('#source').includes('view of frankfurt')`)

			link.slow.Store(true)
			b.await(`text('#source') == 'Not live'`)
			b.text(`window.misled = new Set(), setInterval(() => /view of|No controller member answers/.exec(document.body.innerText)?.forEach(words => misled.add(words)), 50)`)
			b.await(`(window.figuresBefore = text('#figures')) != ''`)
			s.move(2, meta.CauseSiteDead, "madrid", cell.Isolated)
			b.await(`all('#rows .isolated').length == 1`)
			b.await(`text('#figures') != figuresBefore`) // All that is shown is of the answer whose age is given.
			time.Sleep(time.Second)
			if misled := b.text(`[...misled]`); misled != "" {
				t.Errorf("over a link that takes many seconds for each answer, the page said %q", misled)
			}

			link.slow.Store(false)
			b.await(`text('#source').includes('view of frankfurt') && !all('.stale').length`)
		})
	}
}

func TestWhatIsDownIsShownAsDown(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	// A second loss sends a cell back to the start of its move.
	s.move(1, meta.CauseSiteDead, "milan", cell.Isolated, cell.CatchingUp)
	s.pass(3, 0)
	s.move(1, meta.CauseSiteDead, "madrid", cell.Isolated)
	s.open(b)
	b.step("the timeline runs forwards", func(b tab) { b.awaitEpisode("Failover", `The last cell: isolated 3 s\n`) })
	b.step("gateways that are not heard count", func(b tab) {
		b.await(`/Gateways with present routes\s+1,900 \/ 2,000/.test(text('#figures .warn:last-child'))`)
	})
	b.step("a dead spare is not merely behind", func(b tab) {
		b.do(chromedp.Click(chromedp.CSS(`#rows [data-cell="0"]`)))
		b.await(`text('#cell').includes('behind), spare stockholm-store-1 (down).')`)
	})
}
