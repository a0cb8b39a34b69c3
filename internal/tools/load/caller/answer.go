package caller

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

var errBody = errors.New("the answer's body is not the JSON that the API describes")

// Answer reduces a response to what the record keeps, all but the site.
func (r *Response) Answer(op history.Op) history.Answer {
	a := history.Answer{Status: uint16(r.Status), Epoch: cell.Epoch(r.Epoch), Cell: cell.ID(r.Cell), Replayed: r.Replayed}
	var err error
	switch {
	case r.Status != http.StatusOK:
		a.Code = r.Code()
		if op.OfKey() && a.Code.Decided() {
			a.Code = history.Garbled // Only a 200 gives a key's result.
		}
	case op.OfKey():
		s := r.scan()
		s.keyResult(&a)
		err = s.done()
	case op == history.ReadPage:
		err = r.EachEntry("", nil, func(e history.Entry) {
			if a.Version == 0 {
				a.Version, a.Balance = e.Version, e.Balance
			}
			a.Digest = history.Fold(a.Digest, e)
		})
	default:
		s := r.scan()
		e := s.entry("", nil)
		a.Version, a.Balance, err = e.Version, e.Balance, s.done()
		if op.Writes() {
			a.Digest = history.Fold(0, e)
		}
	}
	unsigned := r.Cell < 0 || r.Cell >= cell.Count || r.Epoch == 0 || len(r.Site) == 0
	if err != nil || a.Code.Served() && unsigned {
		a.Code = history.Garbled
	}
	return a
}

// Transient reports whether the request failed in a way that asking again may mend.
func (r *Response) Transient() bool {
	return r.Status == http.StatusTooManyRequests || r.Status >= http.StatusInternalServerError
}

// Err describes an answer that was not the one wanted.
func (r *Response) Err() error { return fmt.Errorf("the gateway answered %d %.200q", r.Status, r.Body) }

// Code returns the code of an error answer.
func (r *Response) Code() history.Code {
	code := history.Garbled
	s := r.scan()
	for range s.items('{', '}') {
		if string(s.text()) == "code" {
			code = history.ParseCode(r.Status, s.text())
		} else {
			s.value()
		}
	}
	return code
}

// EachEntry visits a page's entries in the order given. It reads the keys of
// the given run; with no run it leaves keys and counterparties unread.
func (r *Response) EachEntry(run history.Run, regions cell.Regions, visit func(history.Entry)) error {
	s := r.scan()
	found := false
	for range s.items('{', '}') {
		if string(s.text()) != "entries" {
			s.value()
			continue
		}
		found = true
		for range s.items('[', ']') {
			visit(s.entry(run, regions))
		}
	}
	if !found {
		return errBody
	}
	return s.done()
}

// keyResult reads the answer to a lookup or a cancel.
func (s *scanner) keyResult(a *history.Answer) {
	var status string
	var decline history.Code
	var e history.Entry
	for range s.items('{', '}') {
		switch string(s.text()) {
		case "status":
			status = string(s.text())
		case "code":
			decline = history.ParseCode(http.StatusUnprocessableEntity, s.text())
		case "entry":
			e = s.entry("", nil)
		default:
			s.value()
		}
	}
	switch {
	case status == "applied" && e.Version != 0:
		a.Version, a.Balance, a.Digest = e.Version, e.Balance, history.Fold(0, e)
	case status == "declined" && decline.Declined():
		a.Code = decline
	case status == "cancelled":
		a.Code = history.KeyCancelled
	default:
		a.Code = history.Garbled
	}
}

// noText is the hash of a field that is absent or null.
var noText = xxhash.Sum64(nil)

// entry reads an entry, or the version and balance of an account.
func (s *scanner) entry(run history.Run, regions cell.Regions) (e history.Entry) {
	key, counterparty, when := noText, noText, noText
	if run != "" {
		e.Key, e.Counterparty = run.ParseKey(nil), history.ParseAccount(nil, nil)
	}
	for range s.items('{', '}') {
		switch string(s.text()) {
		case "version":
			e.Version = uint64(s.integer())
		case "amount":
			e.Amount = s.integer()
		case "balance":
			e.Balance = s.integer()
		case "kind":
			e.Kind = history.ParseKind(s.text())
		case "key":
			text := s.text()
			key = xxhash.Sum64(text)
			if run != "" {
				e.Key = run.ParseKey(text)
			}
		case "counterparty":
			text := s.text()
			counterparty = xxhash.Sum64(text)
			if run != "" {
				e.Counterparty = history.ParseAccount(text, regions)
			}
		case "time":
			when = xxhash.Sum64(s.text())
		default:
			s.value()
		}
	}
	e.Text = history.Mix(key, counterparty, when)
	return e
}
