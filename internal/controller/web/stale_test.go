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
	slow, cut atomic.Bool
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
		if c.link.cut.Load() {
			return sent, net.ErrClosed
		}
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

// The page comes from dublin's member, which is cut off, and near the browser. The leader is over a slow link.
func TestACutOffMembersViewIsNamedAndGivesWayToASlowLeaders(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	s.cutOff = "dublin"
	leader, near := s.slowly(t, 0), s.slowly(t, 1)
	near.slow.Store(false)
	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(s.members.Members[1].URL+"/#token=any"))
	b.await(`/frankfurt/.test(text('#headline')) && /256 \/ 256/.test(text('#figures'))`)

	near.slow.Store(true)
	leader.cut.Store(true)
	b.await(`text('#source') == 'Not live' && text('#headline').includes('view of dublin, which may itself be cut off')`)
	b.shoot("cut-off-slow")
}

func TestALongHistoryIsLoadedFromItsEndOverASlowLink(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	s.move(0, meta.CauseSiteDead, "madrid", wholeMove...)
	s.pass(10, 0)
	for i := range 2700 {
		s.move(cell.ID(i%cell.Count), meta.CauseUneven, "milan", wholeMove...)
	}
	s.pass(10, 0)
	s.move(0, meta.CauseSiteDead, "milan", wholeMove...)
	link := s.slowly(t, 0)
	s.members.Members = s.members.Members[:1]
	s.open(b)
	b.awaitEpisode("Failover: site milan lost", "1 cell")
	b.await(`text('#episodes').includes('Loading older')`)
	link.slow.Store(false)
	b.awaitEpisode("Failover: site madrid lost", "1 cell")
	b.awaitEpisode("Uneven", "256 cells")
	b.await(`!text('#episodes').includes('Loading')`)
}

// slowly puts a slow link before a member.
func (s *script) slowly(t *testing.T, member int) *slowLink {
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(must(url.Parse(s.members.Members[member].URL))))
	link := &slowLink{Listener: proxy.Listener}
	link.slow.Store(true)
	proxy.Listener = link
	proxy.Start()
	t.Cleanup(func() { link.cut.Store(true); proxy.Close() })
	s.members.Members[member].URL = proxy.URL
	return link
}
