package client

import (
	"context"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Cells is one gateway's view of where the cells are.
type Cells struct {
	// Site is the gateway's own.
	Site  string `json:"site"`
	Cells []Cell `json:"cells"`
	// Regions is empty if the cluster has none. Otherwise the last has no name, and holds the ids that are in no other.
	Regions []Region `json:"regions"`
}

// Cell names the sites of a cell's home and standby.
type Cell struct {
	Home    string `json:"home"`
	Standby string `json:"standby"`
}

// Region is the run of cells that holds the ids which begin with its name and a colon.
type Region struct {
	Name  string `json:"name"`
	First int    `json:"first"`
	Cells int    `json:"cells"`
}

var cellsCall = call{method: http.MethodGet, path: "/v1/cells"}

// Cells asks where the cells are. Any token will do.
func (c *Client) Cells(ctx context.Context) (Cells, error) { return do[Cells](ctx, c, cellsCall) }

// surveyEvery paces the questions to a gateway whose site is not known.
const surveyEvery = 5 * time.Second

// geography is what the client has learned of a cluster with regions. It only chooses among gateways,
// any of which serves every account, so what is out of date costs a round trip and never a wrong answer.
type geography struct {
	// regional is set by the first answer that shows the cluster to have regions.
	regional atomic.Bool
	regions  atomic.Pointer[[]Region]
	// homes has the site that last served each cell.
	homes [math.MaxUint8 + 1]atomic.Pointer[string]
}

func (m *geography) learn(answer http.Header) {
	if answer.Get("Cellgate-Region") != "" {
		m.regional.Store(true)
	}
	id, err := strconv.ParseUint(answer.Get("Cellgate-Cell"), 10, 8)
	if site := answer.Get("Cellgate-Site"); err == nil && site != "" && m.regional.Load() {
		m.homes[id].Store(new(site))
	}
}

// homeOf returns the site of an account's home, or nil.
func (m *geography) homeOf(account string) *string {
	regions := m.regions.Load()
	if regions == nil || account == "" {
		return nil
	}
	for _, r := range *regions {
		if r.Cells > 0 && (r.Name == "" || strings.HasPrefix(account, r.Name+":")) {
			return m.homes[uint8(uint32(r.First)+crc32.ChecksumIEEE([]byte(account))%uint32(r.Cells))].Load()
		}
	}
	return nil
}

// first returns the gateway for a call's first attempt: one at the account's home site, if that is known and has not just failed.
func (c *Client) first(ctx context.Context, w call) *gateway {
	if w.stays {
		if g := c.events.gateway(); g != nil && !g.avoided() {
			return g
		}
	}
	if !c.geography.regional.Load() {
		return c.next()
	}
	account, _ := url.PathUnescape(w.account) // The client escaped it.
	home := c.geography.homeOf(account)
	var near []*gateway
	for i := range c.gateways {
		switch g := &c.gateways[i]; {
		case g.site.Load() == nil || c.geography.regions.Load() == nil:
			c.maybeSurvey(ctx, g)
		case home != nil && *g.site.Load() == *home && !g.avoided():
			near = append(near, g)
		}
	}
	if near == nil {
		return c.next()
	}
	return near[rand.IntN(len(near))]
}

// maybeSurvey asks a gateway for its site and the regions. No call waits for that.
func (c *Client) maybeSurvey(ctx context.Context, g *gateway) {
	if last := g.surveyed.Load(); last != nil && time.Since(*last) < surveyEvery || !g.surveyed.CompareAndSwap(last, new(time.Now())) {
		return
	}
	go func() { // It ends within AttemptTimeout.
		var table Cells
		if c.attempt(context.WithoutCancel(ctx), g, cellsCall, &table) != nil {
			return
		}
		g.learnSite(table.Site)
		for id := range min(len(table.Cells), len(c.geography.homes)) {
			c.geography.homes[id].CompareAndSwap(nil, &table.Cells[id].Home)
		}
		c.geography.regions.Store(&table.Regions)
	}()
}
