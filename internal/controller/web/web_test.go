package web_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet/importer"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type tab struct {
	*testing.T
	ctx context.Context
}

var platformOptions []chromedp.ExecAllocatorOption

func openBrowser(t *testing.T, more ...chromedp.ExecAllocatorOption) tab {
	long.Processes(t)
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	i := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if i < 0 {
		t.Skip("needs chromium on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(names[i]),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), slices.Concat(options, platformOptions, more)...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return tab{t, ctx}
}

func (b tab) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// await waits for a JavaScript condition, in which text gives an element's visible text.
func (b tab) await(format string, args ...any) {
	b.Helper()
	condition := fmt.Sprintf(format, args...)
	expression := "((all, text) => Boolean(" + condition + "))(s => document.querySelectorAll(s), " +
		"s => document.querySelector(s)?.checkVisibility() ? document.querySelector(s).innerText : '')"
	for deadline := time.Now().Add(time.Minute); !must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("never true: %s\nthe page says:\n%s", condition, must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))))
		}
	}
}

func (b tab) signIn(token string) {
	b.Helper()
	b.await(`text('#login')`)
	b.check(chromedp.Do(b.ctx, chromedp.SendKeys(chromedp.CSS("#token"), token+"\r")))
}

func TestThePageFollowsAFailoverOfItsOwnSite(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	l := labtest.Up(t, lab.Options{})
	info := must(l.Info())
	page := info.Nodes[slices.IndexFunc(info.Nodes, func(n lab.Node) bool { return n.Name == "controller-c" })].AdminURL
	b.check(chromedp.Do(b.ctx, chromedp.Navigate(page)))

	b.signIn(info.Token)
	b.await(`text('#refusal').includes('does not accept') && !text('#board')`)
	b.signIn(info.AdminToken)
	b.await(`all('#rows .serving').length == 256 && all('#sites line').length == 10 && !all('#controls button').length`)
	b.check(chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS("#forget"))))
	b.await(`text('#login') && sessionStorage.length == 0`)
	b.check(chromedp.Do(b.ctx, chromedp.Evaluate[chromedp.Void](fmt.Sprintf("void (location.hash = 'token=%s')", info.AdminToken))))
	b.await(`text('#board') && !location.href.includes('token')`)

	const users, markup = 100, `<img src=x onerror="document.title='run'"><b id=planted>`
	b.check(importer.OpenUsers(t.Context(), l, users, nil))
	traffic := must(load.Start(t.Context(), load.Options{Target: info.Target(), Dir: t.TempDir(), Users: users, Rate: 100}))
	b.await(`/Requests a second\s+[1-9]\d*\s+from 5 of 5 sites/.test(text('#figures'))`)
	traffic.Stop()
	must(traffic.Wait())

	client := must(l.Admin())
	defer client.Close()
	must(client.Change(t.Context(), admin.Change{Request: failover.Request{Op: failover.OpHold, By: markup, Reason: markup, For: time.Hour}}))
	b.await(`text('#attention').includes(%[1]q) && text('#episodes').includes(%[1]q) && !all('main img, #planted').length`, markup)

	b.check(l.Cut("c"))
	b.await(`text('#headline').includes('Site c is down or cut off') && all('#sites line.bad').length >= 4`)
	b.await(`text('#episodes').includes('Failover: site c lost') && /Site c.*\s+0 homes/.test(text('#rows'))`)

	for _, gateway := range info.Gateways() {
		b.check(l.Kill(gateway.Name))
	}
	b.await(`text('#headline.bad').includes('No gateway is running')`)

	for _, site := range []string{"a", "b", "d", "e"} {
		b.check(l.Kill("controller-" + site))
	}
	b.await(`text('#headline').includes('view of controller-c, which may itself be cut off')`)
	b.check(l.Kill("controller-c"))
	b.await(`text('#headline').includes('No controller member answers') && all('.stale').length`)
}
