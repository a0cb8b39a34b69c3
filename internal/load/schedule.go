package load

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/history"
)

const (
	// shortestNap lets requests share a wake-up. The wait counts in their latency.
	shortestNap = time.Millisecond
	// longestNap bounds how long a schedule takes to notice that the run has stopped.
	longestNap = 50 * time.Millisecond
)

// pacer sleeps until requests fall due, reading the clock only when it may be early.
type pacer struct {
	*Run
	now time.Duration
}

// reach waits until due, and reports whether the run is still going then.
func (p *pacer) reach(due time.Duration) bool {
	if p.opts.Duration > 0 && due >= p.opts.Duration {
		return false
	}
	for p.now <= due && p.stopping.Err() == nil {
		if p.now = p.Elapsed(); p.now < due {
			time.Sleep(min(max(due-p.now, shortestNap), longestNap))
		}
	}
	return p.stopping.Err() == nil
}

// sendTraffic sends this client's share of the rate, as a Poisson process.
func (r *Run) sendTraffic(ctx context.Context) {
	g, p := newGenerator(r), pacer{Run: r}
	meanGap := float64(time.Second) / r.rate()
	for due := 0.0; p.reach(time.Duration(due)); due += g.random.ExpFloat64() * meanGap {
		j := g.next(time.Duration(due))
		if j.Op == history.Transfer {
			r.out.Add(&history.Attempt{Request: history.Request{
				Op: history.Notice, Account: j.Other, Other: j.Account, Key: j.Key, Amount: j.Amount,
			}})
		}
		r.requests.Add(1)
		r.dispatch(ctx, &r.pick(r.gateways).traffic, j)
	}
}

// sendProbes writes from each site to each of this client's cells, spread
// evenly over the interval.
func (r *Run) sendProbes(ctx context.Context) {
	accounts, p := r.probeAccounts(), pacer{Run: r}
	for round := r.opts.ProbeAfter; len(accounts) > 0; round += r.opts.ProbeEvery {
		for _, account := range accounts {
			due := round + r.opts.ProbeEvery*time.Duration(account.Cell())/cell.Count
			if !p.reach(due) {
				return
			}
			for _, gateways := range r.bySite {
				r.requests.Add(1)
				r.dispatch(ctx, &r.pick(gateways).probes, r.deposit(account, history.Probe, due))
			}
		}
	}
}

func (r *Run) probeAccounts() (accounts []history.Account) {
	for id, account := range history.ProbeAccounts() {
		if r.opts.ProbeEvery > 0 && (r.opts.ProbeAll || id%r.opts.Clients == r.opts.Client) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// hotAccount is the account of the Hot workload.
var hotAccount = history.Users.Account(0)

// callHot is one caller of the Hot workload, which sends its next deposit when
// the last is answered.
func (r *Run) callHot(ctx context.Context, g *gateway) {
	conn, p := g.Conn(answerTimeout), pacer{Run: r}
	defer conn.Close()
	_ = conn.Dial(ctx) // If this fails, so does the first attempt, on the record.
	for due := time.Duration(0); p.reach(due); due = r.Elapsed() {
		if code, _ := r.attempt(ctx, g, conn, r.deposit(hotAccount, history.Traffic, due)); code.Failed() {
			Sleep(r.stopping, firstBackoff)
		}
	}
}
