package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// fits checks that the page has just those sites, in that order, with none over another and nothing off the screen.
func (b tab) fits(sites, picture string) {
	b.Helper()
	for _, size := range [][2]int64{{360, 2400}, {1440, 1500}} {
		b.do(chromedp.EmulateViewport(size[0], size[1]))
		b.await(`['#sites .name', '.row b', '#machines td:first-child'].every(names => [...all(names)].map(e => e.textContent.trim().at(-1)).join('') == %q)`, sites)
		b.await(`all('#rows button').length == 256 && document.documentElement.scrollWidth <= innerWidth && [...all('section')].every(e => e.scrollWidth <= e.clientWidth)`)
		b.await(`(([map, ...circles]) => circles.every(a => a.left >= map.left && a.right <= map.right && a.top >= map.top && a.bottom <= map.bottom &&
			circles.every(b => a == b || Math.hypot(a.x - b.x, a.y - b.y) > 1.2 * a.width)))([...all('#sites, #sites circle')].map(e => e.getBoundingClientRect()))`)
		b.shoot(fmt.Sprint(picture, "-", size[0]))
	}
}

func TestThePageFollowsASiteThatJoinsThreeAndLeaves(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-a", lab.Options{Sites: 3, DelayScale: lab.NoDelay})
	b.fits("abc", "three")
	b.check(l.AddSite(t.Context(), "d"))
	b.await(`text('#rows').includes('store-d1 not added yet') && all('#sites')[0].textContent.includes('dnot added') && text('#attention').includes('store_unused') && !/Risk|config_old/.test(text('#attention'))`)
	b.fits("abcd", "joining")
	run(t, l, "site add d --no-wait")
	b.await(`/Site d 1 of 1 store up\s+.*[1-9]/.test(text('#rows'))`)
	run(t, l, "site drain d --no-wait")
	b.await(`text('#rows').includes('store-d1 draining')`)
	b.fits("abcd", "draining")
	// A drain is paced, to minutes on a busy machine. So the site is lost in the middle of it.
	b.check(l.Kill("d"))
	b.await(`text('#attention').includes('store-d1 is dead')`)
	run(t, l, "site retire d --confirm-stopped")
	b.await(`/Site d.*\s+0 homes · 0 standbys · 0 spares/.test(text('#rows')) && !text('#attention').includes('store_down')`)
	b.check(l.RemoveSite(t.Context(), "d"))
	b.fits("abc", "left")
}

func TestThePageShowsNineSitesWithRegions(t *testing.T) {
	t.Parallel()
	b, l := visit(t, "controller-a", lab.Options{Sites: 7, Regions: true, RegionSites: 4, DelayScale: lab.NoDelay})
	b.fits("abcdefg", "seven")
	b.await(`all('#regions tr').length == 8 && /\ng\s.*32\/32\s+32\/32/.test(text('#regions'))`)
	b.do(chromedp.SendKeys(chromedp.CSS("#account"), "g:ann\r"))
	b.await(`/^Cell \d+ of region g: serving[^]*Home store-g1/.test(text('#cell'))`)
	b.do(chromedp.KeyEvent(kb.Escape))
	b.check(l.AddSite(t.Context(), "h"))
	b.await(`text('#rows').includes('store-h1 not added yet') && !/Risk|config_old/.test(text('#attention'))`)
	b.check(l.AddSite(t.Context(), "i"))

	// A site whose only store is dead differs from the others in more than colour.
	b.check(l.Kill("store-b1"))
	b.await(`(g => g?.textContent.includes('no store') && getComputedStyle(g.firstChild).strokeDasharray != 'none')(all('#sites g:has(circle)')[1])`)
	b.await(`/\nb\s.*\s0\/32\s+32\/32/.test(text('#regions'))`)
	b.fits("abcdefghi", "nine")
}
