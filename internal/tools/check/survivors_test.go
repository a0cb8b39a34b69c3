package check_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	h "github.com/ferrowise/cellgate/internal/tools/history"
)

func TestSurvivorsAreThoseWhoBeganAtASurvivingSite(t *testing.T) {
	w := newWorld()
	w.scenario.Faults = []check.Fault{{Sites: []string{"a"}, At: time.Second}}
	attempt := func(due time.Duration, try uint32, from h.Site, received time.Duration, code h.Code) {
		a := w.answer(h.Request{Op: h.ReadBalance, Account: alice}, code)
		a.Due, a.Try, a.From, a.Sent, a.Received = due, try, from, received-5*ms, received
	}
	attempt(2000*ms, 0, siteA, 3000*ms, h.NoAnswer)
	attempt(2000*ms, 1, siteB, 3010*ms, h.OK)
	attempt(2100*ms, 0, siteB, 2110*ms, h.OK)
	// One who began at a survivor counts in full, though a retry went to the lost site.
	attempt(2200*ms, 0, siteB, 2210*ms, h.Overloaded)
	attempt(2200*ms, 1, siteA, 2400*ms, h.NoAnswer)
	attempt(2200*ms, 2, siteC, 2500*ms, h.OK)
	attempt(2300*ms, 0, siteC, 2310*ms, h.Overloaded)

	options := w.options(t)
	summary, err := check.Measure(options.Dir, options.Scenario)
	must(t, err)
	var got check.Survivors
	for _, second := range summary.Series {
		got.Add(second.Survivors)
	}
	if got.Requests != 3 || got.FailedFirst != 2 || got.Rescued != 1 || got.Reads.Total() != 2 || got.Reads.Quantile(1).Round(10*ms) != 300*ms {
		t.Errorf("got %+v, the slowest in %v", got, got.Reads.Quantile(1))
	}
}
