package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	// marketRate is the most requests a second in one market. With more, so many would overlap
	// that almost any answer could be explained.
	marketRate = 50
	// A market gives way to a new one after marketRequests, on average.
	marketRequests = 800
)

// markets sends the commerce workload, with a goroutine for each request.
type markets struct {
	*Run
	web      *Web
	inFlight *semaphore.Weighted
}

func (r *Run) runMarkets() {
	m := markets{r, NewWeb(r.opts.Target, r.opts.HTTP2), semaphore.NewWeighted(int64(r.opts.Connections+1) / 2)} // The probes need connections too.
	defer m.web.Close()
	var all sync.WaitGroup
	count := math.Ceil(r.share() / marketRate)
	for slot := range int(count) {
		all.Go(func() {
			seeds := rand.New(rand.NewPCG(r.opts.Seed, uint64(slot*r.opts.Clients+r.opts.Client)))
			for n, due := 0, time.Duration(0); m.await(due); n++ {
				t := m.newTrade(fmt.Sprintf("%s%d-%d-%d", r.client.Run, r.opts.Client, slot, n), seeds.Uint64())
				for left := marketRequests/2 + seeds.IntN(marketRequests); left > 0 && m.await(due); left-- {
					t.sendNext(due)
					due += time.Duration(min(seeds.ExpFloat64()*count/r.share(), time.Hour.Seconds()) * float64(time.Second))
				}
				all.Go(t.finish)
			}
		})
	}
	all.Wait()
}

// trade is one market's traffic.
type trade struct {
	*markets
	calls sync.WaitGroup

	mu     sync.Mutex
	market *commerce.Market
	// tries counts the attempts under each key.
	tries map[string]uint32
}

func (m *markets) newTrade(name string, seed uint64) *trade {
	accounts := make([]string, commerce.MarketSize)
	for i := range accounts {
		accounts[i] = fmt.Sprintf("market-%s-%c", name, 'a'+i)
	}
	begin := commerce.NewMarket
	if m.opts.Workload == Cards {
		begin = commerce.NewCardMarket
	}
	return &trade{markets: m, market: begin(accounts, rand.New(rand.NewPCG(seed, 0))), tries: map[string]uint32{}}
}

func (t *trade) sendNext(due time.Duration) {
	t.mu.Lock()
	c, g := commerce.Call{Request: t.market.Next()}, t.pick(t.gateways)
	t.mu.Unlock()
	// The figures and the checks of epochs take each call as a plain read or write.
	a := history.Attempt{Request: history.Request{Op: history.ReadBalance, Due: due}, From: g.site}
	if c.Op.Keyed() {
		a.Op, a.Try = history.Transfer, t.tries[c.Key]
		t.tries[c.Key]++
	}
	t.calls.Go(func() {
		c.Sent, a.Cell = t.Elapsed(), t.opts.Regions.CellOf(c.Account)
		if t.inFlight.TryAcquire(1) {
			var site string
			c.Answer, site = t.web.Send(context.WithoutCancel(t.stopping), g.url, &c.Request)
			t.inFlight.Release(1)
			a.Code, a.Site = plainCode(&c.Answer), t.out.Site([]byte(site))
		} else {
			c.Answer.Unsent, a.Code = true, history.Dropped
		}
		c.Received = t.Elapsed()
		a.Sent, a.Received, a.Status, a.Epoch = c.Sent, c.Received, uint16(c.Answer.Status), cell.Epoch(c.Answer.Epoch)
		t.out.AddTo(a.Cell, &a)
		t.count(&a)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.market.Add(c)
	})
}

func plainCode(a *commerce.Answer) history.Code {
	switch {
	case a.OK():
		return history.OK
	case a.Unsent:
		return history.Unsent
	case a.Status == 0:
		return history.NoAnswer
	case a.Failed():
		return history.ParseCode(a.Status, []byte(a.Code))
	case a.Epoch == 0:
		return history.Garbled
	}
	return history.Refused
}

func (t *trade) finish() {
	t.calls.Wait()
	record, _ := json.Marshal(&t.market.Record) // Its times are the wallet's own, so they have a JSON form.
	t.out.AddMarket(t.opts.Regions.CellOf(t.market.Accounts[0]), record)
}
