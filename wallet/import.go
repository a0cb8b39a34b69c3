package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// importOnce gives every attempt at an import the result of the first. Openings never
// change, so a later one differs only in finding the accounts that the first one opened.
func (m *Machine) importOnce(c *Command, at cellgate.Stamp) Result {
	t, r := &m.tables, m.importAccounts(c, at)
	codeOpened := func(k *codec.Coder) { codec.Int(k, &r.Opened) }
	switch {
	case c.Key == "":
	case r.Opened == 0:
		t.Get(importKey(t.Key, c.Key), codeOpened)
		r.Existing -= r.Opened
	case !t.Has(importKey(t.Key, c.Key)):
		t.Put(importKey(t.Key, c.Key), codeOpened)
	}
	return Result{Imported: r}
}

func (m *Machine) importAccounts(c *Command, at cellgate.Stamp) (r Imported) {
	t := &m.tables
	for _, o := range c.Accounts {
		a, exists := t.account(o.ID)
		if exists {
			if was := m.opening(o.ID, &a); was.Balance != o.Balance || was.Currency != m.resolve(o.Currency) {
				r.Conflicts = append(r.Conflicts, was)
			} else {
				r.Existing++
			}
			continue
		}
		r.Opened++
		a.currency = o.Currency
		if o.Balance == 0 {
			t.putAccount(o.ID, &a)
		} else {
			t.post(o.ID, &a, &line{Entry: Entry{Kind: KindOpening, Amount: o.Balance, Caller: c.Caller}}, at)
		}
	}
	return r
}

// opening returns how an account was opened.
func (m *Machine) opening(id string, a *account) Opening {
	o := Opening{ID: id, Currency: m.resolve(a.currency)}
	if a.version > 0 {
		if first := m.tables.line(id, 1); first.Kind == KindOpening {
			o.Balance = first.Amount
		}
	}
	return o
}
