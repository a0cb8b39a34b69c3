package controller

import (
	"net/http"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// topSamples is how many of the latest samples the busiest are taken from.
const topSamples = 10

func (t *traffic) top() admin.Top {
	t.mu.Lock()
	defer t.mu.Unlock()
	var mean msg.Top
	for _, top := range t.tops {
		mean.Add(top, 1/float64(len(t.tops)))
	}
	rates := func(hitters msg.Hitters) []admin.Rate {
		rates := []admin.Rate{}
		for _, h := range hitters {
			rates = append(rates, admin.Rate{Name: h.Name, PerSecond: float64(h.Count) / msg.SumSpan.Seconds()})
		}
		return rates
	}
	answer := admin.Top{
		Accounts: rates(mean[msg.TopAccounts]), Payers: rates(mean[msg.TopPayers]), Payees: rates(mean[msg.TopPayees]), Tokens: rates(mean[msg.TopTokens]),
	}
	if n := len(t.samples); n > 0 {
		answer.Silent = t.samples[n-1].Silent
	}
	return answer
}

func (c *controller) getTop(w http.ResponseWriter, _ *http.Request) error {
	writeJSON(w, c.traffic.top())
	return nil
}
