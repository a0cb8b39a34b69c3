package sim

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/commerce/judge"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var runWithoutFaults = sync.OnceValues(func() (sound *trade, _ *Violation) {
	const seed = WithMarkets + 1
	result := run(seed, Trace{}, func(w *world) {
		w.scenario = w.drawScenario(seed)
		w.build()
		w.startMarket(seed)
		for len(w.trade.Calls) < 1500 {
			w.runFor(calmTrade)
		}
		w.clients.stopped = true
		w.judgeMarket()
		sound = &w.trade
	})
	return sound, result.Violation
})

// soundTrade is a market that ran without faults, and passed.
func soundTrade(tb testing.TB) *trade {
	tb.Helper()
	sound, violation := runWithoutFaults()
	if violation != nil {
		tb.Fatal(violation)
	}
	return sound
}

// falsified judges a copy of a market in which lie may have changed any answer.
func (t trade) falsified(lie func(i int, c *commerce.Call)) judge.Verdict {
	calls, sent := slices.Concat(t.Calls, t.final.Calls), len(t.Calls)
	for i := range calls {
		lie(i, &calls[i])
	}
	t.Market = &commerce.Market{Record: commerce.Record{Accounts: t.Accounts, Calls: calls[:sent]}}
	t.final = &commerce.Inspection{Calls: calls[sent:]}
	return t.judge()
}

// The bugs of mutate/wallet.txt each need a build. These false answers keep every rule alive between such runs.
func TestEachRuleCatchesAFalseAnswer(t *testing.T) {
	long.Test(t)
	sound := soundTrade(t)
	for _, lie := range []struct {
		rule     judge.Rule
		op       commerce.Op
		old, new string
	}{
		{judge.CurrencyConserved, commerce.Open, `"currency":"\w*"`, `"currency":"KES"`},
		{judge.HeldAddsUp, commerce.ReadAccount, `"balance":(\d+)(.*)"held":\d+,"available":\d+`, `"balance":$1$2"held":0,"available":$1`},
		{judge.HoldEndsOnce, commerce.Release, `"expired"`, `"released"`},
		{judge.HoldOnTime, "", `"released"`, `"expired"`},
		{judge.FeeWithCredit, "", `"fee_of":`, `"fee_of":1`},
		{judge.RefundsWithinCredit, commerce.ReadEntries, `"transfer_in","amount":\d+`, `"transfer_in","amount":1`},
		{judge.StatusObeyed, commerce.ReadAccount, `"frozen"`, `"open"`},
		{judge.CompletedSeen, commerce.ReadTransfer, `"returned"`, `"completed"`},
		{judge.StatementsJoin, commerce.ReadStatement, `"opening":(\{.*?\}),"closing":\{.*?\}`, `"opening":$1,"closing":$1`},
		{judge.ArrivesOnce, "", `"reason":"\w+"`, `"reason":"account_closed"`},
		{judge.AllOrNone, commerce.ReadPayment, `"failed","reason":"\w+"`, `"failed","reason":"not_agreed"`},
		{judge.OneResult, commerce.LookUp, `"insufficient_funds"`, `"over_refund"`},
		{judge.TrueLedger, commerce.ReadAccount, `"balance":\d+,"version":\d+`, `"balance":0,"version":0`},
		{judge.WellFormed, commerce.ReadHolds, `\}$`, ``},
	} {
		old := regexp.MustCompile(lie.old)
		verdict := sound.falsified(func(_ int, c *commerce.Call) {
			if lie.op == "" || c.Op == lie.op {
				c.Answer.Text = old.ReplaceAllString(c.Answer.Text, lie.new)
			}
		})
		if !slices.ContainsFunc(verdict.Violations, func(v judge.Violation) bool { return v.Rule == lie.rule }) {
			t.Errorf("%s lets %s pass as %s", lie.rule, lie.old, lie.new)
		}
	}
}

// Whatever a broken wallet answers, the judge must give a verdict, and object to an answer that is no JSON.
func FuzzJudge(f *testing.F) {
	sound := soundTrade(f)
	for i, c := range slices.Concat(sound.Calls, sound.final.Calls) {
		if i%293 == 0 {
			f.Add(i, c.Answer.Text)
		}
	}
	f.Fuzz(func(t *testing.T, victim int, text string) {
		hit := false
		verdict := sound.falsified(func(i int, c *commerce.Call) {
			if i == victim {
				c.Answer, hit = commerce.Answer{Status: http.StatusOK, Text: text}, true
			}
		})
		if hit && !json.Valid([]byte(text)) && verdict.Violations == nil {
			t.Errorf("answer %d passed as %q", victim, text)
		}
	})
}
