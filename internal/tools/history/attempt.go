// Package history is the record of what clients sent and what they were told.
// The load generator writes it and the checker reads it.
package history

import (
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// PageSize is the number of entries that a history read asks for.
const PageSize = 20

// Op is a kind of request.
type Op uint8

// The requests.
const (
	ReadBalance Op = iota
	ReadPage
	Deposit
	Withdraw
	Transfer
	// Notice is not a request. It tells a recipient's cell that a transfer was
	// sent its way, so that each cell can be checked from its own files.
	// A second one may follow, whose Sent is when the payer was answered.
	Notice
	// LookUp and Cancel ask what became of a write's key. Their 200 is recorded as
	// the answer that the write itself would get, with its code, entry and digest.
	LookUp
	Cancel
	// market is not a request either. In a file, it comes before the bytes of a market's record.
	market
)

// Reads reports whether the answer shows the account as it is.
func (op Op) Reads() bool { return op <= ReadPage }

// OfKey reports whether the request asks about a write's key.
func (op Op) OfKey() bool { return op == LookUp || op == Cancel }

// Writes reports whether the request can add an entry to its account.
func (op Op) Writes() bool { return op >= Deposit && op <= Transfer }

// Purpose says why a request was sent.
type Purpose uint8

// The purposes.
const (
	Traffic Purpose = iota // the workload, whose latency is reported
	Probe                  // a write that measures the outage; never retried
	Replay                 // an answered write, sent again
	Reuse                  // an answered write's key, with another amount
	Ask                    // a lookup or a cancel of a write's key
)

// Code is the code of an error answer, or the reason why there was no answer.
type Code uint8

// The codes. The first four are the client's own; the rest are the API's.
const (
	OK       Code = iota
	Dropped       // the generator had no connection to spare, and sent nothing
	Unsent        // the gateway could not be reached
	NoAnswer      // sent, and then the connection failed or timed out
	Garbled       // the answer is not one that the API gives to a valid request
	AccountNotFound
	StaleEpoch
	UnknownEpoch
	InsufficientFunds
	BalanceLimit
	KeyReused
	Overloaded
	CellUnavailable
	OutcomeUnknown
	KeyNotFound
	KeyCancelled
	// Refused stands for any refusal in a market, whose own record has the code.
	Refused
	HistoryUnavailable
	// Codes is the number of codes.
	Codes
)

var codeNames = []string{
	"ok", "dropped", "unsent", "no_answer", "garbled", "account_not_found", "stale_epoch", "unknown_epoch",
	"insufficient_funds", "balance_limit", "key_reused", "overloaded", "cell_unavailable", "outcome_unknown",
	"key_not_found", "key_cancelled", "refused", "history_unavailable",
}

func (c Code) String() string { return codeNames[min(int(c), len(codeNames)-1)] }

// ParseCode reads the code of an error answer. One that the API does not give
// with that status is Garbled.
func ParseCode(status int, name []byte) Code {
	for c := AccountNotFound; c < Codes; c++ {
		if c != Refused && codeNames[c] == string(name) && c.comesWith(status) {
			return c
		}
	}
	return Garbled
}

func (c Code) comesWith(status int) bool {
	switch c {
	case AccountNotFound, KeyNotFound:
		return status == http.StatusNotFound
	case StaleEpoch, UnknownEpoch:
		return status == http.StatusConflict
	case Overloaded, CellUnavailable, HistoryUnavailable:
		return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
	case OutcomeUnknown:
		return status == http.StatusGatewayTimeout
	}
	return status == http.StatusUnprocessableEntity
}

// Declined reports whether a write was turned down and recorded under its key.
func (c Code) Declined() bool { return c == InsufficientFunds || c == BalanceLimit }

// Decided reports whether the answer is a write's lasting result.
func (c Code) Decided() bool { return c == OK || c.Declined() || c == KeyCancelled || c == Refused }

// Served reports whether a store took the request.
func (c Code) Served() bool {
	return c.Decided() || c == AccountNotFound || c == KeyReused || c == KeyNotFound
}

// Unknown reports whether the client cannot tell if the request was applied.
func (c Code) Unknown() bool { return c == NoAnswer || c == Garbled || c == OutcomeUnknown }

// Failed reports whether the service let the caller down. Refusing a wrong
// stamp is correct service, and a drop is the generator's failure.
func (c Code) Failed() bool {
	return c.Unknown() || c == Unsent || c == Overloaded || c == CellUnavailable || c == HistoryUnavailable
}

// Site is an index into a list of site names.
type Site uint8

// Request is what a client asks, the same in each of its attempts.
type Request struct {
	Account Account
	// Other is a transfer's recipient, or a Notice's sender.
	Other  Account
	Amount int64
	Key    Key
	// Stamp is the epoch that the client insists on, or zero.
	Stamp cell.Epoch
	// Due is when the schedule wanted the first attempt sent. Latency counts
	// from here, so a generator that falls behind cannot hide a slow server.
	Due     time.Duration
	Op      Op
	Purpose Purpose
}

// Answer is what came back.
type Answer struct {
	Epoch cell.Epoch
	// Version and Balance are those of the account that was read, the entry
	// that was written, or the newest entry of a page.
	Version uint64
	Balance int64
	// Digest is the Fold of every entry in the answer.
	Digest   uint64
	Status   uint16
	Code     Code
	Cell     cell.ID
	Site     Site
	Replayed bool
}

// Attempt is one HTTP request and its answer. Times count from the run's start.
type Attempt struct {
	Request
	Answer
	// Sent is no later than the first byte left, and Received no earlier than
	// the last arrived, so whatever the server did lies between them.
	Sent, Received time.Duration
	// Try counts the earlier attempts at this request.
	Try uint32
	// Machine tells apart attempts that were timed by different clocks. It is
	// filled in by ReadCell.
	Machine uint16
	// From is the gateway's site.
	From Site
}

func codeAttempt(c *codec.Coder, a *Attempt) {
	codec.Uint(c, &a.Op)
	if a.Op == market {
		return
	}
	codec.Uint(c, &a.Account)
	if a.Op >= Deposit {
		codec.Uint(c, &a.Key)
		codec.Int(c, &a.Amount)
		codec.Uint(c, &a.Other)
	}
	if a.Op == Notice {
		codec.Int(c, &a.Sent)
		return
	}
	codec.Uint(c, &a.Purpose)
	codec.Uint(c, &a.Stamp)
	codec.Uint(c, &a.Try)
	codec.Uint(c, &a.From)
	codec.Int(c, &a.Due)
	codeAfter(c, &a.Sent, a.Due)
	codeAfter(c, &a.Received, a.Sent)
	codec.Uint(c, &a.Status)
	codec.Uint(c, &a.Code)
	codec.Uint(c, &a.Epoch)
	codec.Uint(c, &a.Cell)
	codec.Uint(c, &a.Site)
	codec.Bool(c, &a.Replayed)
	codec.Uint(c, &a.Version)
	codec.Int(c, &a.Balance)
	codec.Uint(c, &a.Digest)
}

// codeAfter codes a time by its distance from an earlier one, which is shorter.
func codeAfter(c *codec.Coder, t *time.Duration, earlier time.Duration) {
	distance := *t - earlier
	codec.Int(c, &distance)
	*t = earlier + distance
}
