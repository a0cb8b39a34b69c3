package web_test

import (
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

func TestACutAndItsHealingAreWatchedOverASlowLink(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-a", lab.Options{})
	cells, account := must(l.Status(t.Context())).Cells, "shop"
	for cells[cell.Of(account)].Home != "c" {
		account += "+x"
	}
	id, failed := cell.Of(account), hammer(t, l, "c", account)
	b.step("signing in", func(b tab) {
		const bytesPerSecond = 4e6 / 8
		slow := []*network.Conditions{{Latency: 165, DownloadThroughput: bytesPerSecond, UploadThroughput: bytesPerSecond}}
		must(chromedp.Call(b.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{MatchedNetworkConditions: slow}))
		b.do(chromedp.Reload())
		b.await(`all('#rows .serving').length == 256 && !all('.stale').length && text('#episodes').includes('First boot')`)
		b.await(`(reads => reads.length > 3 && reads.every(e => e.duration > 160))(performance.getEntriesByType('resource').filter(e => e.name.includes('/v1/status') && e.responseStatus == 200))`)
	})
	b.step("the tab key leads to the account's cell", func(b tab) {
		b.do(chromedp.EmulateViewport(1440, 500), chromedp.SendKeys(chromedp.CSS("#account"), account+"\r"))
		b.await(`text('#cell').startsWith('Cell %d:')`, id)
		b.do(chromedp.KeyEvent("\t\t\t\t"))
		b.await(`document.activeElement.dataset.cell == %[1]d && text('#cell').startsWith('Cell %[1]d:') && text('#cell').includes('belongs here')`, id)
	})
	b.step("the page does not jump to a cell that moves", func(b tab) {
		b.do(chromedp.KeyEvent(kb.Escape), chromedp.EmulateViewport(1440, 200))
		b.text(`scrollTo(0, 1e6)`)
		const above = `all('#rows')[0].getBoundingClientRect().bottom < 0`
		b.await(above)
		b.check(l.Cut("c"))
		b.await(`/Site c.*\s+0 homes/.test(text('#rows')) && document.activeElement.dataset.cell == %d && `+above, id)
	})
	b.step("the cut site's failures are counted", func(b tab) {
		// They go on after every cell has opened elsewhere.
		b.awaitEpisode("Failover: site c lost", `failed, in ([89]|\d\d) seconds\s+Failed at c: [\d,]+\n`)
		b.do(chromedp.EmulateViewport(1440, 1500))
		b.shoot("callers-cut")
	})
	b.step("healing raises no alarm", func(b tab) {
		b.await(`text('#attention').includes('gateways_missing')`)
		b.text(`new MutationObserver(() => { window.alarm ||= /.*check its address/.exec(document.body.innerText)?.[0] }).observe(document.body, { subtree: true, childList: true, characterData: true })`)
		b.check(l.Heal())
		b.await(`!/site_down|store_down|member_down|unreported|gateways_missing|reconnecting|store_unreached/.test(text('#attention')) && !/Site c.*\s+0 homes/.test(text('#rows'))`)
		if alarm := b.text(`window.alarm ?? ''`); alarm != "" {
			b.Error(alarm)
		}
	})
	b.step("the count is near the callers' own", func(b tab) {
		const shown = `/Failed at c: ([\d,]+)/.exec([...document.querySelectorAll('#episodes > li')].find(li => li.innerText.includes('site c lost')).innerText)?.[1].replace(',', '')`
		b.await(`/Failed a second\s+0\s/.test(text('#figures'))`)
		b.await(`Math.abs(%s / %d - 1) < 0.3`, shown, failed.Load())
		b.Logf("%d failed, and the page has %s", failed.Load(), b.text(shown))
	})
}

func (b tab) step(name string, f func(tab)) {
	b.Run(name, func(t *testing.T) { f(tab{t, b.ctx}) })
}

func TestTheDemosButtonsStayInPlace(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	s.open(b)
	const place = `JSON.stringify(document.querySelector('[data-action=heal]').getBoundingClientRect())`
	for _, width := range []int64{1440, 360} {
		b.do(chromedp.EmulateViewport(width, 700))
		b.await(`text('#controls').includes('Heal') && !text('#attention').includes('cells_closed')`)
		before := b.text(place)
		s.move(2, meta.CauseSiteDead, "madrid", cell.Isolated)
		b.await(`text('#attention').includes('cells_closed')`)
		if after := b.text(place); after != before {
			t.Errorf("at a width of %d, Heal went from %s to %s", width, before, after)
		}
		s.move(2, meta.CauseReady, "madrid", cell.Open, cell.Serving)
	}
}
