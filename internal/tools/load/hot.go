package load

import (
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	// Of a thousand requests, so many read the hot account, concern one of its cell-mates, or are transfers between others.
	hotReads, matesRequests, othersRequests = 2, 18, 10
	// maxMates is few, so that each is read often enough to show when its credits came.
	maxMates = 12
	// leastUsersBesideHot puts some in every cell.
	leastUsersBesideHot = 5000
	// One of the hot account's credits in timedEvery is timed.
	timedEvery = 16
	// A hot payer gets a topUp in place of one of those reads. That is several times what it pays out
	// meanwhile, at up to smallAmount each. Its opening balance alone would last for seconds.
	topUp, smallAmount = 10_000, 2
)

// SinglesOut reports whether the workload shows what history.Hot does to the other accounts.
func (w Workload) SinglesOut() bool { return w == Payee || w == Payer }

// mates returns the first users in the hot account's cell.
func (o *Options) mates() (mates []history.Account) {
	for i := 1; o.Workload.SinglesOut() && i < o.Users && len(mates) < maxMates; i++ {
		if o.inHotCell(o.user(i)) {
			mates = append(mates, o.user(i))
		}
	}
	return mates
}

func (o *Options) inHotCell(a history.Account) bool {
	return a.Cell(o.Regions) == history.Hot.Cell(o.Regions)
}

// stranger draws a user of another cell than the hot account's.
func (g *generator) stranger() history.Account {
	for {
		if a := g.opts.user(g.random.IntN(g.opts.Users)); !g.opts.inHotCell(a) {
			return a
		}
	}
}

func (g *generator) nextBesideHot(due time.Duration) job {
	read := func(a history.Account) job {
		return job{Request: history.Request{Op: history.ReadBalance, Account: a, Due: due}}
	}
	pay := func(from, to history.Account, timed bool) job {
		amount := 1 + g.random.Int64N(smallAmount)
		return job{Request: history.Request{Op: history.Transfer, Account: from, Other: to, Amount: amount, Key: g.newKey(), Due: due}, timed: timed}
	}
	mate, stranger := g.mates[g.random.IntN(len(g.mates))], g.stranger()
	switch n := g.random.IntN(1000); {
	case n < matesRequests/2:
		return read(mate)
	case n < matesRequests && n%2 == 0:
		return pay(mate, stranger, false)
	case n < matesRequests:
		return pay(stranger, mate, true)
	case n == matesRequests && g.opts.Workload == Payer:
		return job{Request: history.Request{Op: history.Deposit, Account: history.Hot, Amount: topUp, Key: g.newKey(), Due: due}}
	case n < matesRequests+hotReads:
		return read(history.Hot)
	case n < matesRequests+hotReads+othersRequests:
		payee := g.stranger()
		for payee == stranger {
			payee = g.stranger()
		}
		return pay(stranger, payee, false)
	case g.opts.Workload == Payer:
		return pay(history.Hot, stranger, false)
	}
	return pay(stranger, history.Hot, g.random.IntN(timedEvery) == 0)
}
