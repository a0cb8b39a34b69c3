package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/commerce/judge"
)

// Seeds from WithMarkets on also run a market of the commerce workload, beside the plain clients.
// One in four has routers, and one in three has its backup's cuts audited.
const WithMarkets = 41 * LargeSites

// Seeds from WithCards on run a card market instead. One in three has cold history, and one in three may have any mode.
// After a force only the wallet's own audit is asked.
const WithCards = 53 * LargeSites

func hasCards(seed uint64) bool { return seed/LargeSites == WithCards/LargeSites }

// calmTrade is long enough for a hold of a second to expire late.
const calmTrade = 5 * time.Second

// inspectionLimit is for all the reads that an inspection sends together, which may be thousands for one cell.
const inspectionLimit = reopenLimit

// trade is a run's market.
type trade struct {
	*commerce.Market
	// calls has those under way.
	calls []*marketCall
	// calmFrom is when the faults had ended, and every cell was serving again.
	calmFrom time.Duration
	final    *commerce.Inspection
}

func hasMarket(seed uint64) bool {
	return seed/LargeSites == WithMarkets/LargeSites || isCold(seed) && seed%2 == 0 || hasCards(seed)
}

// maybeTrade keeps a market's run to the faults that may undo no answer.
func (s *scenario) maybeTrade(seed uint64) {
	if !hasMarket(seed) {
		return
	}
	if s.mode != modeRecover && (!hasCards(seed) || seed%3 != 2) {
		s.mode = modeSafe
	}
	s.withRouters, s.storesPerSite, s.faultTime = seed%4 == 0, 1+int(seed/4%2), s.faultTime+5*time.Second
}

func (w *world) startMarket(seed uint64) {
	if seed%3 == 0 {
		w.startCuts()
	}
	var accounts []string
	for i := w.rand.Uint32(); len(accounts) < commerce.MarketSize; i++ {
		if name := fmt.Sprint("m", i); int(w.regions.CellOf(name)) < w.cells {
			accounts = append(accounts, name)
		}
	}
	if hasCards(seed) {
		w.trade.Market = commerce.NewCardMarket(accounts, w.rand)
	} else {
		w.trade.Market = commerce.NewMarket(accounts, w.rand)
	}
	w.repeat(pick(w, 20*time.Millisecond, 50*time.Millisecond, 120*time.Millisecond), func() bool {
		if !w.clients.stopped {
			w.trade.send(pick(w, w.gateways...), w.trade.Next(), w.trade.Add)
		}
		return !w.clients.stopped
	})
}

// tradeCalmly lets some markets go on without faults, where holds must expire on time.
func (w *world) tradeCalmly() {
	if w.trade.Market != nil && w.chance(0.5) {
		w.await("a calm for the market", w.allServing)
		w.trade.calmFrom = w.now
		w.runFor(calmTrade)
	}
}

// judgeMarket reads the market's final state through the gateways, as `cellgate check` does.
func (w *world) judgeMarket() {
	t := &w.trade
	if t.Market == nil {
		return
	}
	w.await("the market's last answers", func() bool { return len(t.calls) == 0 })
	if w.books.lossy {
		return
	}
	for limit := w.now + judge.RestTime; t.final == nil || !t.final.AtRest && w.now < limit; {
		w.runFor(commerce.ShortHold * time.Second)
		t.final, _ = t.Inspect(w.askMarket) // That fails the run, and returns no error.
	}
	verdict := t.judge()
	for what, n := range verdict.Counts {
		w.result.Counts["market: "+what] += n
	}
	var broken []judge.Rule
	for _, v := range verdict.Violations {
		if !slices.Contains(broken, v.Rule) {
			broken = append(broken, v.Rule)
		}
		w.logf("BROKEN %s: %s", v.Rule, v.Detail)
	}
	if broken != nil {
		w.fail(string(broken[0]), "%s (broken: %v)", verdict.Violations[0].Detail, broken)
	}
}

func (t *trade) judge() judge.Verdict {
	return judge.Market(&t.Record, t.final, judge.Options{Drift: maxDrift, CalmFrom: t.calmFrom})
}

func (w *world) askMarket(reads []commerce.Request) ([]commerce.Answer, error) {
	answers, left := make([]commerce.Answer, len(reads)), len(reads)
	var read func(i int)
	read = func(i int) {
		w.trade.send(pick(w, w.gateways...), reads[i], func(c commerce.Call) {
			if c.Answer.Failed() {
				w.after(100*time.Millisecond, func() { read(i) })
			} else {
				answers[i], left = c.Answer, left-1
			}
		})
	}
	for i := range reads {
		read(i)
	}
	w.awaitWithin(inspectionLimit, "the market's inspection", func() bool { return left == 0 })
	return answers, nil
}

// hangUp ends the calls that a gateway had when it died.
func (t *trade) hangUp(g *gatewayHost) {
	for _, c := range slices.Clone(t.calls) {
		if c.gateway == g {
			c.end(commerce.Answer{})
		}
	}
}
