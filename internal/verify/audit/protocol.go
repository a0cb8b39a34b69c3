// Package audit is a store's part in a run of package verify, which describes the
// stages, and the orders and reports that pass between the two.
package audit

import (
	"encoding/json"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Version numbers the JSON layouts of Order and Report.
const Version = 1

// Order is all that has been asked of a store so far. It is sent again and again
// as it grows, so any one may be lost or repeated.
type Order struct {
	Version int    `json:"version"`
	Run     uint64 `json:"run"`
	// Cells lists the copies to check. Each other list is in the same order.
	Cells []int `json:"cells"`
	// Share is the part of its time, above 0 and up to 1, that the auditor works.
	Share float64 `json:"share"`
	// UseIdle lifts that limit while the store has next to no callers.
	UseIdle bool `json:"use_idle,omitempty"`
	// All asks for everything to be read, and not only what is hot or new.
	All bool `json:"all,omitempty"`
	// MarkAt is the instant of marking, on the store's clock.
	MarkAt  time.Duration `json:"mark_at,omitempty"`
	Targets []Target      `json:"targets,omitempty"`
	// Have counts the findings received.
	Have int `json:"have"`
	// End ends the run, finished or not.
	End bool `json:"end,omitempty"`
	// Lost, if set, asks only for a page of the store's lost writes.
	Lost *Page `json:"lost,omitempty"`
	// Survey, if set, asks only for that.
	Survey *Survey `json:"survey,omitempty"`
}

// Page is a place in a store's lost writes. The zero Page is the first.
type Page struct {
	Loss  uint `json:"loss"`
	Write uint `json:"write"`
}

// Target says where to read a copy, and whether to have the application summarize it.
type Target struct {
	Mark      cell.Mark `json:"mark"`
	Summarize bool      `json:"money"`
}

// Report answers an Order.
type Report struct {
	// Refusal says why the order was not taken.
	Refusal string `json:"refusal,omitempty"`
	// Now is the store's clock.
	Now    time.Duration `json:"now"`
	Pinned int           `json:"pinned"`
	// Marks is sent from when it is known until the targets are.
	Marks []cell.Mark `json:"marks,omitempty"`
	// Unable comes with it, and has the cells whose copies cannot be read even at their own marks.
	Unable []int `json:"unable,omitempty"`
	// Findings has the next few after the order's Have.
	Findings []Finding `json:"findings,omitempty"`
	// Loss is the page of lost writes that was asked for, unless they have ended.
	Loss *Loss `json:"loss,omitempty"`
	Next Page  `json:"next,omitzero"`
	// Surveyed answers a Survey.
	Surveyed *Surveyed `json:"surveyed,omitempty"`
}

// Finding is what a store read in one copy, at its target.
type Finding struct {
	// Digest is a SHA-256 of every key and value. In a routine run, the sum of their hashes stands for those in segments.
	// Keys and Bytes count what was read.
	Digest string `json:"digest,omitempty"`
	Keys   int64  `json:"keys"`
	Bytes  int64  `json:"bytes"`
	// Sealed has the tables, in hex, whose rows Digest takes by their sum. Sum adds up the hashes of all rows, and is zero if unknown.
	Sealed string `json:"sealed,omitempty"`
	Sum    uint64 `json:"sum,omitempty,string"`
	// Unread is the size of the history that was left out, because an earlier run has read their rows.
	Unread int64 `json:"unread_bytes,omitempty"`
	// ColdBytes is the size of the cold history that was read. The next two say why that failed, if it did.
	ColdBytes       int64  `json:"cold_bytes,omitempty"`
	ColdUnavailable string `json:"cold_unavailable,omitempty"`
	ColdDamaged     string `json:"cold_damaged,omitempty"`
	// Summary is from the application's Audit.
	Summary json.RawMessage `json:"totals,omitempty"`
	// Origin comes with it, and is what the application's marks are above the log's, after a restore.
	Origin cell.Mark `json:"origin,omitzero"`
	// Skipped says why the copy could not be brought to its target, and
	// Unreadable why it could not be read once there.
	Skipped    string `json:"skipped,omitempty"`
	Unreadable string `json:"unreadable,omitempty"`
}

// Agrees reports whether two copies have the same rows. Each copy settles for itself which tables it keeps in segments.
func (f Finding) Agrees(o Finding) bool {
	return f.Digest == o.Digest || f.Sealed != o.Sealed && f.Sum != 0 && f.Sum == o.Sum
}
