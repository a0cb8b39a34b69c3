package web_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the page")

func (b tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	b.check(chromedp.Do(b.ctx, actions...))
}

func (b tab) text(expression string) string {
	return must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")")))
}

func (b tab) shoot(name string) {
	if *screenshots != "" {
		b.check(os.WriteFile(filepath.Join(*screenshots, name+".png"), must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o600))
	}
}

// visit opens the page of a lab's member, on a desktop's screen.
func visit(t *testing.T, member string, options lab.Options) (tab, *lab.Lab) {
	l := labtest.Up(t, options)
	info := must(l.Info())
	b := openBrowser(t, trusting(l))
	page := info.Nodes[slices.IndexFunc(info.Nodes, func(n lab.Node) bool { return n.Name == member })].AdminURL
	b.do(chromedp.EmulateViewport(1440, 1200), chromedp.Navigate(page+"/#token="+info.AdminToken))
	b.await(`all('#rows .serving').length == 256`)
	return b, l
}

// trusting has a browser accept the certificates of a lab's members, and no others.
func trusting(l *lab.Lab) chromedp.ExecAllocatorOption {
	var keys []string
	for _, path := range must(filepath.Glob(filepath.Join(l.Dir(), "certs", "controller-*.pem"))) {
		sum := sha256.Sum256(must(tls.LoadX509KeyPair(path, path)).Leaf.RawSubjectPublicKeyInfo)
		keys = append(keys, base64.StdEncoding.EncodeToString(sum[:]))
	}
	return chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(keys, ","))
}

// hammer reads one account through a site's gateway until the test ends. It counts the reads that fail.
func hammer(t *testing.T, l *lab.Lab, site, account string) *atomic.Int64 {
	info, failed := must(l.Info()), new(atomic.Int64)
	gateway := info.Gateways()[slices.IndexFunc(info.Gateways(), func(n lab.Node) bool { return n.Site == site })]
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range 8 {
		callers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+"/v1/accounts/"+account, nil))
				req.Header.Set("Authorization", "Bearer "+info.Token)
				if resp, err := http.DefaultClient.Do(req); err == nil {
					resp.Body.Close()
					if resp.StatusCode != http.StatusNotFound {
						failed.Add(1)
					}
				}
			}
		})
	}
	return failed
}

// run runs a command of the program on a lab, and returns what it prints.
func run(t *testing.T, l *lab.Lab, command string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), labtest.Binary(t), append(strings.Fields(command), "--config", l.ConfigPath())...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
	return string(out)
}

func TestAHotAccountIsFoundAndFollowedThroughAFailoverByKeyboard(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-a", lab.Options{})
	client := must(l.Admin())
	defer client.Close()
	cells, account := must(client.Status(t.Context())).Cells, "shop"
	for cells[cell.Of(account)].Home != "c" {
		account += "+x"
	}
	id := cell.Of(account)
	hammer(t, l, "a", account)

	b.do(chromedp.SendKeys(chromedp.CSS("#account"), account+"\r"))
	b.await(`/^Cell %d: serving[^]*Home store-c[^]*number 1 of 256/.test(text('#cell'))`, id)
	b.await(`text('#busiest-cells .link') == '%[1]d' && text('#rows .hot') == '%[1]d'`, id)
	b.shoot("hot")
	if status := run(t, l, "status"); !regexp.MustCompile(fmt.Sprintf(`Busiest cells +%d on store-c.*\nBusiest stores +store-c`, id)).MatchString(status) {
		t.Errorf("status does not have cell %d and its home as the busiest:\n%s", id, status)
	}

	leader, info := must(client.Status(t.Context())).Leader, must(l.Info())
	scrape := must(http.NewRequestWithContext(t.Context(), http.MethodGet, info.Nodes[slices.IndexFunc(info.Nodes, func(n lab.Node) bool { return n.Name == leader })].MetricsURL+"/metrics", nil))
	resp, err := http.DefaultClient.Do(scrape)
	b.check(err)
	defer resp.Body.Close()
	if working := regexp.MustCompile(`cell_work\{cell="(\d+)"\} [1-9]`).FindAllSubmatch(must(io.ReadAll(resp.Body)), -1); len(working) != 1 || string(working[0][1]) != fmt.Sprint(id) {
		t.Errorf("the metrics have work for %s, want only cell %d", working, id)
	}

	// On a phone: past the two forms to the cells' one stop, and along them.
	b.do(chromedp.EmulateViewport(390, 800), chromedp.KeyEvent(kb.Escape), chromedp.KeyEvent("\t\t\t\t"))
	const focus = `document.activeElement.dataset.cell`
	b.await(`!text('#cell') && `+focus+` == %d && all('#rows [tabindex="0"]').length == 1`, id)
	b.do(chromedp.KeyEvent(kb.Home + kb.ArrowDown + kb.ArrowUp + kb.ArrowRight))
	b.await(`document.activeElement == all('#rows button')[1]`)
	steps := must(chromedp.Run(b.ctx, chromedp.Evaluate[int](fmt.Sprintf(`[...document.querySelectorAll('#rows button')].findIndex(b => b.dataset.cell == %d)`, id))))
	b.do(chromedp.KeyEvent(strings.Repeat(kb.ArrowRight, steps-1) + "\r"))
	b.await(`text('#cell').startsWith('Cell %d:')`, id)

	b.check(l.Cut("c"))
	to := cells[id].Standby
	b.await(`/site dead: store-c\S* \+ \S+ → store-%s/.test(text('#moves'))`, to)
	b.await(`%s == %d && text('.row:has(:focus)').startsWith('Site %s')`, focus, id, to)
	b.await(`((cell, focused) => cell.bottom <= innerHeight && focused.top >= 0 && focused.bottom <= cell.top)(` +
		`all('#cell')[0].getBoundingClientRect(), document.activeElement.getBoundingClientRect()) && document.documentElement.scrollWidth <= innerWidth`)
	b.shoot("phone")

	// The callers of a lost home wait for its detection, and not only for the switch.
	b.do(chromedp.EmulateViewport(1440, 1500), chromedp.KeyEvent(kb.Escape))
	const episode = `[...all('#episodes > li')].find(li => li.innerText.includes('site c lost'))`
	b.await(`(li => li && (li.querySelector('details').open = true) && /Home c → %s\s(\d+\s)*%d\b/.test(li.innerText))(`+episode+`)`, to, id)
	b.await(`(([, n, unit]) => n * (unit == 's' ? 1000 : 1) > 400)(/Callers waited up to ([\d.]+) (m?s)/.exec(` + episode + `.innerText) ?? [])`)
	b.shoot("cut")
}

func TestTheAdviceForTwoLostSitesWorksAndThePageOutlivesItsServer(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-a", lab.Options{HTTPS: true})
	b.check(chromedp.Do(b.ctx, chromedp.Evaluate[chromedp.Void](`void navigator.serviceWorker.ready.then(() => { window.kept = true })`)))
	b.await(`window.kept && location.protocol == 'https:'`)
	b.check(l.PauseTogether("a", "b"))
	b.check(l.Kill("a"))
	b.check(l.Kill("b"))

	b.do(chromedp.Reload())
	b.await(`!window.kept && all('#members a').length == 5 && /leader in term/.test(text('#source'))`)
	b.await(`/STUCK: pair_down · (\d+)/.exec(text('#attention'))?.[1] == all('#rows .stuck').length && text('#attention').includes('cell force') &&
		all('#attention [data-key^=true] .link').length == all('#rows .stuck').length && all('#rows .serving').length + all('#rows .stuck').length == 256`)
	b.awaitEpisode("Failover", "not open yet")
	b.shoot("stuck")
	pasted := exec.CommandContext(t.Context(), "sh", "-c", b.text(`[...document.querySelectorAll('#attention code')].find(e => e.innerText.includes('cell force')).innerText`))
	pasted.Dir, pasted.Env = t.TempDir(), []string{"PATH=" + filepath.Dir(labtest.Binary(t))}
	if out, err := pasted.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", pasted, err, out)
	}
	advice := b.text(`document.querySelector('#attention').innerText`)
	status := run(t, l, "status")
	for _, text := range []string{advice, status} {
		if strings.Contains(text, "store retire") || strings.Contains(text, "either back") {
			t.Errorf("this advice could lose writes, or frees no cell:\n%s", text)
		}
		run(t, l, strings.TrimSuffix(regexp.MustCompile(`cell force \d+( --[a-z-]+)+`).FindString(text), " --config"))
	}
	stores := strings.TrimPrefix(b.text(`document.querySelector('#attention .needed').innerText`), "Down, and in their pairs: ")
	if !strings.Contains(status, stores) {
		t.Errorf("status does not name %s:\n%s", stores, status)
	}
	for store := range strings.SplitSeq(stores, ", ") {
		b.check(l.Start(store))
	}
	b.await(`/Cells taking writes\s+256 \/ 256/.test(text('#figures'))`)
}

// watchForStalls has the browser note when the machine last held it up for half a second. No node has a part in that.
func (b tab) watchForStalls() {
	idle := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	b.Cleanup(idle.Close)
	b.text(fmt.Sprintf(`(async () => {
		for (;;) {
			window.probedAt = Date.now();
			await fetch(%q, { mode: 'no-cors' }).catch(() => {});
			await new Promise(resolve => setTimeout(resolve, 50));
			if (Date.now() - probedAt > 500) window.stalledAt = Date.now();
		}
	})()`, idle.URL))
}

// view returns whose view the page shows, and its count of cells. A page that is not live just after a stall is right, and gets time to catch up.
func (b tab) view() string {
	const whose = `/view of [\w-]+/.exec(document.querySelector('#source').innerText)`
	for {
		view := b.text(whose + ` + document.querySelector('#figures b').innerText`)
		if strings.HasPrefix(view, "view of") {
			return view
		}
		if b.text(`Date.now() - window.stalledAt < 4000 || Date.now() - probedAt > 500`) != "true" {
			b.Fatal("the page is not live, though nothing has held the browser up")
		}
		b.await("%s", whose)
	}
}

func TestTheViewIsSteadyAndHonestWhileCellsCannotFailOver(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-c", lab.Options{})
	client := must(l.Admin())
	defer client.Close()
	pairs := func(test func(home, standby string) bool) (n int) {
		for _, c := range must(client.Status(t.Context())).Cells {
			if test(c.Home, c.Standby) {
				n++
			}
		}
		return n
	}
	b.watchForStalls()
	b.await(`probedAt > %d`, time.Now().UnixMilli()+100)
	steady := func(writing int) {
		t.Helper()
		b.await(`/Cells taking writes\s+%[1]d \//.test(text('#figures')) && /\b%[1]d serving/.test(text('#legend'))`, writing)
		first := b.view()
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			if now := b.view(); now != first {
				t.Fatalf("the page went from %q to %q", first, now)
			}
		}
		if status := run(t, l, "status"); !strings.Contains(status, fmt.Sprintf(" %d serving", writing)) {
			t.Errorf("status does not have %d cells serving:\n%s", writing, status)
		}
	}
	must(client.Change(t.Context(), admin.Change{Request: failover.Request{Op: failover.OpHold, Failover: true, Reason: "test", For: time.Hour}}))
	withoutC := pairs(func(home, standby string) bool { return home != "c" && standby != "c" })
	withinAB := pairs(func(home, standby string) bool { return home < "c" && standby < "c" })

	b.check(l.Cut("c"))
	b.await(`text('#attention').includes('site c is down') && text('#source').includes('leader in term')`)
	steady(withoutC)
	b.shoot("held")

	b.check(l.Cut("d"))
	b.check(l.Cut("e"))
	b.await(`text('#headline').includes('hears sites a, b.') && all('.doubtful').length`)
	steady(withinAB)
	b.await(`text('#attention').includes('Waiting: held') && !text('#attention').includes('not_committing')`)
	b.shoot("three-cut")

	for _, site := range []string{"a", "b", "d", "e"} {
		b.check(l.Kill("controller-" + site))
	}
	b.await(`text('#headline').includes('hears no member at another site') && all('.doubtful').length && /Cells taking writes\s+unknown/.test(text('#figures'))`)
	b.shoot("alone")
}
