package drill

import (
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/verify"
)

func useCommerce(o *load.Options) { o.Workload = load.Commerce }

var commerceDrills = []Drill{
	{
		Name: "commerce", Set: CI, Summary: "holds, fees, refunds and freezes go on while a site is cut off and returns, and another is killed and returns",
		consumes: true,
		traffic:  useCommerce, afterCheck: (*run).auditCommerce,
		script: (*run).loseTwoSitesInTurn,
	},
	{
		Name: "cards", Set: CI, Summary: "limits, forced debits, pockets and adjusted holds go on under the same faults, while history goes cold",
		consumes: true, historyLocal: time.Second,
		traffic: func(o *load.Options) { o.Workload = load.Cards }, afterCheck: (*run).auditCards, script: (*run).loseTwoSitesInTurn,
	},
	{
		Name: "random-commerce", Set: All, Summary: "the same traffic under the faults of the drill random",
		shape: lab.Options{PushShare: 0.4}, seeded: true, traffic: useCommerce, afterCheck: (*run).auditCommerce, script: (*run).chaos,
	},
}

func (r *run) loseTwoSitesInTurn() {
	// Each phase outlasts the short holds, so some expire in it and others across its ends.
	const phase = 3500 * time.Millisecond
	for _, lose := range []func(){func() { r.cut("c") }, func() { r.kill("a") }} {
		r.sleep(phase)
		lose()
		r.resumes()
		r.sleep(phase)
		r.repair()
		r.whole()
	}
}

func (r *run) auditCards(report *check.Report) {
	r.auditMarkets(report, "adjust applied", "move applied", "set policy applied", "transfer limit_exceeded", "transfer_in", "transfer_return")
}

func (r *run) auditCommerce(report *check.Report) {
	r.auditMarkets(report,
		"holds captured", "holds released", "holds expired", "fees", "refunds", "statements", "wait completed", "paid all", "paid each", "failed account_frozen", "entries found",
		"returned account_frozen", "returned currency_mismatch",
	)
}

// auditMarkets demands that each feature was used, and that the stores' own audit agrees with the checker.
func (r *run) auditMarkets(report *check.Report, outcomes ...string) {
	for _, outcome := range outcomes {
		r.demand(report.Books.Outcomes[outcome] > 0, "the load had no %s", outcome)
	}
	result := r.verify()
	r.demand(result.Verdict == verify.Sound, "verify says %s: %v", result.Verdict, result.Books.Problems)
}
