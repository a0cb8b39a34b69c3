package gateway

import (
	"time"
)

// unsurePause is how often a check of readiness looks for news.
const unsurePause = 10 * time.Millisecond

func (g *gateway) ready() bool { return !g.draining.Load() && g.shards.First.Ready() }

// surelyReady waits, for under a second, while the site may have been cut off unseen.
func (g *gateway) surelyReady() bool {
	for !g.draining.Load() && g.unsure() {
		time.Sleep(unsurePause)
	}
	return g.ready()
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

func (g *gateway) unsure() (unsure bool) {
	g.shards.First.Step(func(d *dispatcher, now time.Duration) { unsure = d.Unsure(now) })
	return unsure
}
