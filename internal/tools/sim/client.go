package sim

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/wallet"
)

// clients is the load, and what it has been told.
type clients struct {
	// orders has the writes by key, and writes has them in order.
	orders  map[string]*order
	writes  []*order
	stopped bool
}

// order is one request of a client, over all its tries.
type order struct {
	wallet.Command
	// waiting counts the tries under way, and inDoubt says that one ended unknown.
	waiting        int
	inDoubt, acked bool
	// served and quarantined say that a try has had that outcome.
	served, quarantined bool
	// line is the order's line in the ledger, made in lineEpoch. payouts counts its credits and returns.
	line      *wallet.Entry
	lineEpoch cell.Epoch
	payouts   int
	// givenUp has the payouts of lines that a force gave up, as a later force may take one back.
	givenUp map[wallet.Entry]int
	// refusal is the decline or KeyCancelled that a client was told. told says that
	// it was told the key's result, whichever that is.
	refusal wallet.Code
	told    bool
	// about is the payment that a lookup or a cancel names, and cancel is the way back.
	about, cancel *order
}

func (o *order) String() string {
	op := [...]string{"", "open", "deposit", "withdraw", "transfer", "import", "read", "history", "status", "lookup", "cancel"}[o.Op]
	return fmt.Sprintf("%s %s (account %s)", op, o.Key, o.Account)
}

func (o *order) mayApply() bool { return o.waiting > 0 || o.inDoubt || o.acked }

func (o *order) unpaid() bool {
	return o.Op == wallet.OpTransfer && o.line != nil && o.payouts == 0
}

func (o *order) signedAmount() int64 {
	if o.Op == wallet.OpDeposit {
		return o.Amount
	}
	return -o.Amount
}

func (o *order) payee(kind wallet.Kind) string {
	if kind == wallet.KindTransferIn {
		return o.To
	}
	return o.Account
}

func (w *world) startClients() {
	w.clients.orders = map[string]*order{}
	for id := range w.cells {
		for i, name := range w.accountNames[id] {
			o := w.newOrder(wallet.Command{Op: wallet.OpOpen, Account: name})
			w.after(w.upTo(time.Duration(i/(accountsPerCell-1))*w.faultTime), func() { w.insist(o, pick(w, w.gateways...)) })
		}
	}
	w.repeat(w.requestGap, func() bool {
		if !w.clients.stopped {
			w.submit(w.drawOrder(), pick(w, w.gateways...))
		}
		return !w.clients.stopped
	})
}

func (w *world) newOrder(c wallet.Command) *order {
	o := &order{Command: c}
	if c.Op.Writes() {
		o.Key = fmt.Sprint("k", len(w.clients.writes))
		w.clients.orders[o.Key], w.clients.writes = o, append(w.clients.writes, o)
	}
	return o
}

func (w *world) anyAccount() string { return pick(w, w.accountNames[w.rand.IntN(w.cells)]...) }

func (w *world) drawOrder() *order {
	recent := w.clients.writes[max(0, len(w.clients.writes)-20):]
	if w.chance(0.15) {
		return pick(w, recent...) // a retry, whether or not the last try has ended
	}
	if o := pick(w, recent[len(recent)/2:]...); o.Op.Keyed() && w.chance(0.1) {
		return w.drawQuestion(o)
	}
	c := wallet.Command{Account: w.anyAccount()}
	c.Op = pick(w, wallet.OpAccount, wallet.OpAccount, wallet.OpDeposit, wallet.OpWithdraw, wallet.OpTransfer, wallet.OpTransfer)
	if c.Op.Writes() {
		c.Amount = 1 + w.rand.Int64N(100)
	}
	if c.Op.Writes() && w.chance(0.1) {
		c.IfVersion = new(w.books.accounts[c.Account].seen)
	}
	if c.Op == wallet.OpDeposit {
		c.Amount *= 4
	}
	for c.Op == wallet.OpTransfer && (c.To == "" || c.To == c.Account) {
		c.To = w.anyAccount()
	}
	return w.newOrder(c)
}

// insist tries a write until it is acknowledged.
func (w *world) insist(o *order, g *gatewayHost) {
	w.repeat(100*time.Millisecond, func() bool {
		if !o.acked && o.waiting == 0 && !w.clients.stopped {
			w.submit(o, g)
		}
		return !o.acked && !w.clients.stopped
	})
}

// probe writes to every cell from each gateway, and returns a test of whether all have succeeded.
func (w *world) probe(gateways []*gatewayHost) (done func() bool) {
	var probes []*order
	for _, g := range gateways {
		for id := range w.cells {
			// Opening works whatever a force has undone.
			o := w.newOrder(wallet.Command{Op: wallet.OpOpen, Account: w.accountNames[id][0]})
			probes = append(probes, o)
			w.insist(o, g)
		}
	}
	return func() bool {
		for len(probes) > 0 && probes[0].acked {
			probes = probes[1:]
		}
		return len(probes) == 0
	}
}

// call is one try at an order. It implements route.Caller.
type call struct {
	*order
	gateway *gatewayHost
	request route.Request
	// before is what clients had been told of the account when the call began.
	before account
	// toldBefore says that the key which it asks about had a known result by then.
	toldBefore     bool
	gone, answered bool
}

func (w *world) submit(o *order, g *gatewayHost) {
	if g.core == nil {
		return
	}
	c := &call{order: o, gateway: g, before: *w.books.accounts[o.Account], gone: w.chance(0.02), request: route.Request{
		Cell: o.CellIn(w.regions), Write: o.Op.Writes(), Keyed: o.Op.Keyed(),
		Timeout: pick(w, 300*time.Millisecond, 2*time.Second, 2*time.Second), Body: o.Encode(nil),
		AtStandby: o.Op.AtStandby() && g.folder.ClusterVersion() >= version.V2,
	}}
	if w.chance(0.2) { // Most subjects are unknown, so that reads keep meeting writes at the standby.
		c.request.Subject = crc32.ChecksumIEEE([]byte(o.Account))
	} else {
		c.request.Subject = w.rand.Uint32()
	}
	if epoch := w.histories[o.CellIn(w.regions)].latest.Epoch; epoch > 0 && w.chance(0.05) {
		c.request.Stamped, c.request.Stamp = true, epoch+pick[cell.Epoch](w, 0, 1, 1, 3)-1
	}
	c.toldBefore = o.about != nil && o.about.told
	w.beginTry(o)
	g.calls = append(g.calls, c)
	g.later(0, func() { g.core.Submit(g.clock(), c.request, c) })
}

// beginTry notes that an order is being sent.
func (w *world) beginTry(o *order) {
	o.waiting++
	if a := w.books.accounts[o.Account]; o.Op == wallet.OpOpen && !a.open {
		a.openers = append(a.openers, o)
	}
}

func (c *call) Gone() bool { return c.gone }

func (c *call) Answer(a route.Answer) {
	w := c.gateway.w
	if c.answered {
		w.fail("false-answer", "%v is answered twice", c.order)
	}
	c.answered, c.waiting = true, c.waiting-1
	c.inDoubt = c.inDoubt || a.Outcome == route.Unknown
	c.served, c.quarantined = c.served || a.Outcome == route.Served, c.quarantined || a.Outcome == route.Quarantined
	w.count("answer: " + a.Outcome.String())
	var r wallet.Result
	if a.Outcome == route.Served {
		if r.Decode(a.Body) != nil || r.Op != c.Op || c.request.Stamped && a.Epoch != c.request.Stamp {
			w.fail("false-answer", "%v is served in epoch %d with %+v", c.order, a.Epoch, r)
		}
		c.acked = c.acked || r.Code == wallet.OK
	}
	if w.trace.Messages {
		w.logf("%s answers %v: %v %v", c.gateway.Name, c.order, a.Outcome, r.Code)
	}
	if w.books.lossy {
		return
	}
	if a.Outcome == route.Served {
		w.histories[c.CellIn(w.regions)].answer(a)
		c.checkResult(&r)
		if c.Op.Keyed() && c.line != nil && r.Code == wallet.OK && a.Epoch < c.lineEpoch {
			w.fail("false-answer", "%v is served in epoch %d, and was applied in %d", c.order, a.Epoch, c.lineEpoch)
		}
	}
	if c.line != nil && (c.refusal != wallet.OK || !c.mayApply()) {
		w.fail("refused-applied", "%v is refused, and is in the ledger", c.order)
	}
}

func (c *call) checkResult(r *wallet.Result) {
	w := c.gateway.w
	a := w.books.accounts[c.Account]
	switch {
	case c.about != nil:
		c.checkAnswerAboutKey(r)
		return
	case r.Code == wallet.AccountNotFound && c.before.seenOpen:
		w.fail("stale-read", "%v finds no account, after it was seen", c.order)
	case r.Code == wallet.AccountNotFound:
		return
	case c.Op.Keyed():
		w.checkKeyResult(c.order, r.Code, r.Entry)
		if r.Code != wallet.OK {
			return
		}
		r.Version = r.Entry.Version
	case r.Code != wallet.OK:
		w.fail("false-answer", "%v is answered %v", c.order, r.Code)
	case r.Created: // An order's calls share its nonce, so each gets the first one's result, however old.
		c.checkCreated(a, r)
	case r.Version < c.before.seen:
		w.fail("stale-read", "%v gives version %d, after %d was seen", c.order, r.Version, c.before.seen)
	case int(r.Version) > len(a.lines) || r.Balance != a.balanceAt(r.Version):
		w.fail("false-answer", "%v gives balance %d at version %d, which the ledger never had", c.order, r.Balance, r.Version)
	}
	if c.Op == wallet.OpOpen && !r.Created {
		c.checkExisted(a)
	}
	a.seen, a.seenOpen = max(a.seen, r.Version), true
}

// checkCreated demands that only one order is told that it opened an account, and one that could have.
func (c *call) checkCreated(a *account, r *wallet.Result) {
	switch w := c.gateway.w; {
	case r.Version != 0 || r.Balance != 0:
		w.fail("false-answer", "%v opens an account with balance %d at version %d", c.order, r.Balance, r.Version)
	case !a.open || !slices.Contains(a.openers, c.order):
		w.fail("false-answer", "%v is told that it opened the account, and did not", c.order)
	}
	a.openers = []*order{c.order}
}

// checkExisted demands that another order can have opened the account.
func (c *call) checkExisted(a *account) {
	a.openers = slices.DeleteFunc(a.openers, func(o *order) bool { return o == c.order })
	if !a.open || !slices.ContainsFunc(a.openers, (*order).mayApply) {
		c.gateway.w.fail("false-answer", "%v is told that the account existed, and no other order opened it", c.order)
	}
}
