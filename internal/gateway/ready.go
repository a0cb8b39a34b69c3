package gateway

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
)

// unsurePause is how often a check of readiness looks for news.
const unsurePause = 10 * time.Millisecond

func (d *driver) ready() bool { return !d.gateway.draining.Load() && d.reaches() }

// reaches reports whether most homes can be reached.
func (d *driver) reaches() (ready bool) {
	d.with(func(r *route.Dispatcher, _ time.Duration) { ready = r.Ready() })
	return ready
}

// surelyReady waits, for under a second, while the site may have been cut off unseen.
func (g *gateway) surelyReady() bool {
	for !g.draining.Load() && g.first.unsure() {
		time.Sleep(unsurePause)
	}
	return g.first.ready()
}

// respondWhenSure holds back a passed check of readiness.
func (x *exchange) respondWhenSure() {
	if x.gateway.surelyReady() {
		x.respond(nil)
		return
	}
	x.made.release()
	x.made = nil
	x.respond(errNotReady)
}

func (d *driver) unsure() (unsure bool) {
	d.with(func(r *route.Dispatcher, now time.Duration) { unsure = r.Unsure(now) })
	return unsure
}
