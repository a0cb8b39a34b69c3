package admission

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A cell is crowded if it is asked for hotFactor times as much as the median one, and hotMargin of the total more.
// An account there is hot if it is asked for that margin. The cell is hot if it would be crowded without those.
const hotFactor, hotMargin = 2, 0.05

// A cell's hot accounts fit in a reply.
const _ uint = msg.MaxShares - 1/hotMargin

// leastHotShare is the floor of all hot accounts and cells together, against one for the others.
const leastHotShare = 0.05

// plan is what to shed in one step. Queues share it, so it is never changed. A nil plan has nothing hot.
type plan struct {
	// all has each class's width, and own those of the hot cells.
	all          [msg.Classes]msg.Width
	own          [cell.Count][msg.Classes]msg.Width
	crowded, hot [cell.Count]bool
	// accounts has the hot ones of each cell. shedsHot says that some of those, or of the hot cells, are shed.
	accounts map[cell.ID][]msg.Share
	shedsHot bool
	// tenants is as in a msg.Reply.
	tenants []msg.Share
	// neglected has the cells whose next write is exempt from all.
	neglected cell.Set
	// hotShare is the weight of the hot lanes.
	hotShare float64
	// full marks the lanes to which more comes than is served.
	full [lanes]bool
	// standing says that a queue stands, or that there is an overload.
	standing bool
}

func (p *plan) accountIsHot(r *msg.Request) bool {
	return p != nil && p.crowded[r.Cell] && indexOf(p.accounts[r.Cell], r.Party.Account) >= 0
}

// isHot reports whether a request is for a hot account or cell.
func (p *plan) isHot(r *msg.Request) bool {
	return p != nil && p.crowded[r.Cell] && (p.hot[r.Cell] || p.accountIsHot(r))
}

func indexOf(shares []msg.Share, hash uint32) int {
	return slices.IndexFunc(shares, func(s msg.Share) bool { return s.Hash == hash })
}

// tenantsWidth returns the width for a request's tenant, or all if tenants are not told apart.
func tenantsWidth(tenants []msg.Share, r *msg.Request, all msg.Width) msg.Width {
	if len(tenants) == 0 {
		return all
	}
	i := indexOf(tenants, r.Party.Tenant)
	if i < 0 {
		i = len(tenants) - 1
	}
	return tenants[i].Widths[r.Class()]
}

// claim is what an account, a cell or a tenant asks for, and where its widths go.
type claim struct {
	asked  byClass
	widths *[msg.Classes]msg.Width
}

// divide begins a plan, by finding what is hot.
func (d *demand) divide() *plan {
	p := &plan{accounts: map[cell.ID][]msg.Share{}}
	inUse := make([]float64, 1, cell.Count+1) // The first stands for the idle cells.
	var rest [cell.Count]byClass
	for id := range d.cells {
		rest[id] = d.cells[id].rate
		if rest[id].sum() > 0 {
			inUse = append(inUse, rest[id].sum())
		}
	}
	slices.Sort(inUse)
	least := hotFactor*inUse[(len(inUse)-1)/2] + hotMargin*d.total
	for id := range rest {
		p.crowded[id] = rest[id].sum() > least
	}
	d.hot, d.asked = d.hot[:0], [lanes]float64{}
	d.findHotAccounts(p, &rest)
	others := 0
	for id, rate := range &rest {
		p.hot[id] = rate.sum() > least
		if p.hot[id] {
			d.hot = append(d.hot, claim{rate, &p.own[id]})
		} else if rate.sum() > 0 {
			others++
			d.ask(rate, false)
		}
	}
	for _, c := range d.hot {
		d.ask(c.asked, true)
	}
	p.hotShare = max(float64(len(d.hot))/float64(max(others, 1)), leastHotShare)
	return p
}

func (d *demand) ask(rates byClass, hot bool) {
	for class, rate := range rates {
		d.asked[laneOf(msg.Class(class), hot)] += rate
	}
}

// findHotAccounts forgets the others, and takes the hot ones' demand out of their cells'.
func (d *demand) findHotAccounts(p *plan, cells *[cell.Count]byClass) {
	maps.DeleteFunc(d.accounts, func(key lineKey, account *rates) bool {
		return !p.crowded[key.cell] || account.rate.sum() <= hotMargin*d.total
	})
	byName := func(a, b lineKey) int { return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.party, b.party)) }
	for _, key := range slices.SortedFunc(maps.Keys(d.accounts), byName) {
		shares, asked := p.accounts[key.cell], d.accounts[key].rate
		if len(shares) == msg.MaxShares { // The first guesses at their rates can add up to too much.
			continue
		}
		shares = append(slices.Grow(shares, msg.MaxShares-len(shares)), msg.Share{Hash: key.party}) // The claims point into it.
		p.accounts[key.cell], d.hot = shares, append(d.hot, claim{asked, &shares[len(shares)-1].Widths})
		for class, rate := range asked {
			cells[key.cell][class] = max(cells[key.cell][class]-rate, 0)
		}
	}
}

// shareAmong lets a part of all that some claims ask of a class pass. Each gets a max-min fair share of that.
func shareAmong(claims []claim, class msg.Class, passed float64) {
	budget := 0.0
	for _, c := range claims {
		budget += c.asked[class] * passed
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.asked[class], b.asked[class]) })
	for i, c := range claims {
		share := min(budget/float64(len(claims)-i), c.asked[class])
		budget -= share
		if share < c.asked[class] {
			c.widths[class] = widthFor(share / c.asked[class])
		}
	}
}

// shareAmongTenants lists those that ask for the most, and then one share for all the others.
// It returns nil if there is nothing to tell apart.
func (d *demand) shareAmongTenants(passed *[lanes]float64) []msg.Share {
	if len(d.tenants) == 0 || slices.Min(passed[laneOf(0, false):]) == 1 {
		return nil
	}
	ratesOf := func(hash uint32) byClass { return cmp.Or(d.tenants[hash], &d.mainTenant).rate }
	hashes := append(slices.Collect(maps.Keys(d.tenants)), 0)
	slices.SortFunc(hashes, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(ratesOf(b).sum(), ratesOf(a).sum()), cmp.Compare(a, b))
	})
	shares, claims := make([]msg.Share, len(hashes), len(hashes)+1), make([]claim, len(hashes))
	for i, hash := range hashes {
		shares[i].Hash, claims[i] = hash, claim{ratesOf(hash), &shares[i].Widths}
	}
	listed := min(len(shares), msg.MaxShares-1)
	var others msg.Share
	for class := range msg.Classes {
		shareAmong(claims, class, passed[laneOf(class, false)])
		var asked, given float64
		for _, s := range shares[listed:] {
			rate := ratesOf(s.Hash)[class]
			asked, given = asked+rate, given+rate*s.Widths[class].Passed()
		}
		if asked > 0 {
			others.Widths[class] = widthFor(given / asked)
		}
	}
	return append(shares[:listed], others)
}

func widthFor(passed float64) msg.Width { return msg.Width(min(math.Round((1-passed)*256), 255)) }
