package commerce

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// AfterRun is the time given to the first reads of an inspection. Only their order matters.
const AfterRun = time.Duration(1) << 62

const maxPage = 1000

// Ask sends reads, in any order, and repeats each until its answer is no failure.
type Ask func([]Request) ([]Answer, error)

// Inspection is a market's state after its run.
type Inspection struct {
	Calls []Call
	// AtRest says that nothing was under way: no transfer, and no hold that should expire.
	AtRest bool

	ask Ask
	err error
}

// Inspect reads every key, hold, transfer, ledger and account of a market. It changes nothing.
// Repeat it until the market is at rest, or has had time enough for that.
func (r *Record) Inspect(ask Ask) (*Inspection, error) {
	in := &Inspection{ask: ask, AtRest: true}
	var accounts, pages []Request
	for _, id := range r.Accounts {
		for _, pocket := range r.pockets() {
			accounts = append(accounts, Request{Op: ReadAccount, Account: id, InPocket: pocket})
			pages = append(pages, Request{Op: ReadEntries, Account: id, InPocket: pocket, Limit: maxPage})
		}
	}
	first := in.round(accounts)
	in.readKeys(r)
	in.readLedgers(pages)
	same := func(a, b Call) bool { return a.Answer.Text == b.Answer.Text }
	in.AtRest = slices.EqualFunc(first, in.round(accounts), same) && in.AtRest
	return in, in.err
}

func (r *Record) pockets() []string {
	if r.Cards {
		return CardPockets[:]
	}
	return CardPockets[:1]
}

func (in *Inspection) round(requests []Request) []Call {
	var answers []Answer
	if in.err == nil {
		answers, in.err = in.ask(requests)
	}
	earlier := len(in.Calls)
	for i, answer := range answers {
		at := AfterRun + time.Duration(earlier)
		in.Calls = append(in.Calls, Call{requests[i], answer, at, at})
	}
	return in.Calls[earlier:]
}

func (in *Inspection) readKeys(r *Record) {
	var questions []Request
	for _, id := range r.Accounts {
		for _, pocket := range r.pockets() {
			questions = append(questions, Request{Op: ReadHolds, Account: id, InPocket: pocket})
		}
	}
	writes := map[string]*Call{}
	for i := range r.Calls {
		c := &r.Calls[i]
		if !c.Op.Keyed() || c.Edited || writes[c.Key] != nil {
			continue
		}
		writes[c.Key] = c
		questions = append(questions, Request{Op: LookUp, Account: c.Account, Key: c.Key})
		if op, more := map[Op]Op{Transfer: ReadTransfer, PlaceHold: ReadHold, Pay: ReadPayment}[c.Op]; more {
			questions = append(questions, Request{Op: op, Account: c.Account, InPocket: c.InPocket, Key: c.Key})
		}
	}
	for _, c := range in.round(questions) {
		var answer struct{ Status string }
		_ = json.Unmarshal([]byte(c.Answer.Text), &answer) // An error has no text, and the judge reads the rest.
		if answer.Status == string(client.Pending) || c.Op == ReadHold && answer.Status == string(client.HoldOpen) && writes[c.Key].Seconds <= ShortHold {
			in.AtRest = false
		}
	}
}

func (in *Inspection) readLedgers(pages []Request) {
	// A fee has no status to ask for, so the ledgers must show that each has arrived.
	underWay := 0
	for len(pages) > 0 {
		read := in.round(pages)
		pages = nil
		for _, c := range read {
			var page struct{ Entries []client.Entry }
			_ = json.Unmarshal([]byte(c.Answer.Text), &page)
			if len(page.Entries) == maxPage && page.Entries[0].Version > c.After {
				c.After += maxPage
				pages = append(pages, c.Request)
			}
			for _, e := range page.Entries {
				switch e.Kind {
				case client.KindTransferOut:
					underWay++
				case client.KindTransferIn, client.KindTransferReturn:
					underWay--
				}
			}
		}
	}
	in.AtRest = in.AtRest && underWay == 0
}
