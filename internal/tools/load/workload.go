package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	maxAmount = 1000
	overdraft = 1e15
	// The reference workload sends hotShare of its requests to hotAccounts.
	hotAccounts = 8
	hotShare    = 0.02
	// oddShare is the share of reference requests given each oddity: a current
	// stamp, a stale one, an overdraft, a missing recipient, a replay, and so on.
	oddShare = 0.002
	// farFuture is added to an epoch to make one that the cluster has not reached.
	farFuture = 1 << 20
)

// job is a request on its way to an attempt.
type job struct {
	history.Request
	try uint32
	// then is Replay or Reuse if the write is to be sent again once it is answered.
	then history.Purpose
	// ask, if it is LookUp or Cancel, follows the write's first attempt in place of
	// any retry. With race, it is sent beside that attempt instead.
	ask  history.Op
	race bool
	// hangUp is when an impatient caller gives up the present attempt, and otherwise zero.
	hangUp time.Duration
	// timed has a transfer's answer recorded at its payee's cell too, so that the checker can tell how late the credit was.
	timed bool
}

// notice returns a transfer's, for the time at which it was answered, or zero.
func (j *job) notice(answered time.Duration) *history.Attempt {
	return &history.Attempt{Request: history.Request{Op: history.Notice, Account: j.Other, Other: j.Account, Key: j.Key, Amount: j.Amount}, Sent: answered}
}

// question returns the job that asks about a write's key.
func (j *job) question() job {
	return job{Request: history.Request{Op: j.ask, Account: j.Account, Key: j.Key, Purpose: history.Ask, Due: j.Due}, try: j.try}
}

// generator draws one client's requests.
type generator struct {
	opts   *Options
	random *rand.Rand
	keys   uint64
	// epochs has the highest seen, from which stamps are made.
	epochs [cell.Count]cell.Epoch
	// span and power are the constants of the inverse of Zipf's distribution.
	span, power float64
	// mates share the hot account's cell, if the workload has one.
	mates []history.Account
}

func newGenerator(opts *Options) *generator {
	skew := 0.6
	if opts.Workload == Peers {
		skew = 0.99
	}
	return &generator{
		opts:   opts,
		random: rand.New(rand.NewPCG(opts.Seed, uint64(opts.Client))),
		span:   math.Pow(float64(opts.Users)+1, 1-skew) - 1,
		power:  1 / (1 - skew),
		mates:  opts.mates(),
	}
}

// user draws from the continuous form of Zipf's law, which needs no table and,
// unlike rand.Zipf, allows a skew below 1.
func (g *generator) user() history.Account {
	rank := int(math.Pow(g.random.Float64()*g.span+1, g.power)) - 1
	if g.opts.Workload != Peers && g.random.Float64() < hotShare {
		rank = g.random.IntN(hotAccounts)
	}
	return g.opts.user(min(rank, g.opts.Users-1))
}

func (g *generator) op() history.Op {
	switch percent := g.random.IntN(100); {
	case g.opts.Workload == Transfers:
		return history.Transfer
	case percent < 70:
		return history.ReadBalance
	case g.opts.Workload == Peers || percent < 73:
		return history.Deposit
	case percent < 76:
		return history.Withdraw
	case percent < 90:
		return history.Transfer
	}
	return history.ReadPage
}

func (g *generator) next(due time.Duration) job {
	if g.opts.Workload.SinglesOut() {
		return g.nextBesideHot(due)
	}
	j := job{Request: history.Request{Op: g.op(), Account: g.user(), Due: due}}
	if share := g.opts.Merchant; share > 0 && g.random.Float64() < share {
		j.Op, j.Other = history.Transfer, history.Hot
	}
	if j.Op.Writes() {
		j.Key, j.Amount = g.newKey(), 1+g.random.Int64N(maxAmount)
	}
	for j.Op == history.Transfer && (j.Other == 0 || j.Other == j.Account) {
		j.Other = g.user()
	}
	if g.opts.Workload != Peers {
		g.maybeOddity(&j)
	}
	return j
}

// maybeOddity turns a few requests into ones that test a promise which ordinary
// traffic would leave untried.
func (g *generator) maybeOddity(j *job) {
	epoch := func() cell.Epoch { return g.epochs[j.Account.Cell(g.opts.Regions)] }
	switch int(g.random.Float64() / oddShare) {
	case 0:
		j.Stamp = epoch()
	case 1:
		j.Stamp = max(epoch(), 1) - 1
	case 2:
		if j.Op.Writes() {
			j.Stamp = epoch() + farFuture
		}
	case 3:
		if j.Op == history.Withdraw || j.Op == history.Transfer {
			j.Amount, j.then = overdraft, history.Replay
		}
	case 4:
		if j.Op == history.Transfer {
			j.Other = history.Missing.Account(uint64(j.Key))
		}
	case 5:
		j.then = history.Replay
	case 6:
		j.then = history.Reuse
	case 7:
		j.ask = history.LookUp
	case 8:
		j.ask = history.Cancel
	case 9:
		j.ask, j.race = history.Cancel, j.Op.Writes()
	}
}

// gap draws the time until the next request, at a rate.
func (g *generator) gap(rate float64) time.Duration {
	return time.Duration(min(g.random.ExpFloat64()*float64(time.Second)/rate+0.5, float64(never/2)))
}

func (g *generator) newKey() history.Key {
	g.keys++
	return history.NewKey(g.opts.Client, g.keys)
}

func (g *generator) deposit(to history.Account, why history.Purpose, due time.Duration) job {
	return job{Request: history.Request{Op: history.Deposit, Account: to, Amount: 1, Key: g.newKey(), Purpose: why, Due: due}}
}
