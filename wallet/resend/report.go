package resend

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// Report says what Send did. A second run has the same Findings, and counts only its own writes.
type Report struct {
	// Sent counts the requests that were repeated, and Cancelled the keys that were taken so that nothing is made under them.
	Sent      int       `json:"sent"`
	Cancelled int       `json:"cancelled"`
	Findings  []Finding `json:"findings"`
}

// Kind says how a request or an account differs from what its caller knew.
type Kind string

// The kinds of Finding. The first two need somebody to act.
const (
	// Lost is something that was done, and could not be done again.
	Lost Kind = "lost"
	// Advanced is money that an account was given so that its payments could be made, and that it cannot give back.
	Advanced Kind = "advanced"
	// Corrected is an ending that changed. The balances are as they were, but the old key shows the other ending.
	Corrected Kind = "corrected"
	// Altered is a difference that leaves the balances right: a payment that was made with other terms, so that
	// its first body now gets key_reused, a void credit that can be refunded, or a daily limit that is partly used.
	Altered Kind = "altered"
	// Unknown is an ending that no caller had learned, and that may have changed.
	Unknown Kind = "unknown"
)

var kinds = []Kind{Lost, Advanced, Corrected, Altered, Unknown}

// Finding is one such difference.
type Finding struct {
	Kind    Kind   `json:"kind"`
	Account string `json:"account"`
	Pocket  string `json:"pocket,omitempty"`
	// Tenant is empty for the main one.
	Tenant string `json:"tenant,omitempty"`
	Key    string `json:"key,omitempty"`
	// Amount is what is left of an advance, or a fee that a partial cut lacks.
	Amount int64 `json:"amount,omitempty"`
	// Line is the file and line of the request.
	Line   string `json:"line,omitempty"`
	Detail string `json:"detail"`
}

// Unresolved counts the findings that need somebody to act.
func (r *Report) Unresolved() (n int) {
	for _, f := range r.Findings {
		if f.Kind == Lost || f.Kind == Advanced {
			n++
		}
	}
	return n
}

func (r *Report) sort() {
	slices.SortFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), cmp.Compare(a.Account, b.Account), cmp.Compare(a.Pocket, b.Pocket),
			cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Detail, b.Detail))
	})
	r.Findings = slices.Compact(r.Findings)
}

// add takes a finding whose Account names a ledger.
func (x *run) add(f Finding) {
	f.Account, f.Pocket = wallet.SplitLedger(f.Account)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.report.Findings = append(x.report.Findings, f)
}

func (x *run) note(r *request, kind Kind, format string, args ...any) {
	x.add(Finding{Kind: kind, Account: r.Account, Tenant: r.Tenant, Key: r.Key, Line: r.place, Detail: fmt.Sprintf(format, args...)})
}

// quoted names a ledger for a reader.
func quoted(ledger string) string {
	id, pocket := wallet.SplitLedger(ledger)
	if pocket == "" {
		return fmt.Sprintf("%q", id)
	}
	return fmt.Sprintf("%q (pocket %q)", id, pocket)
}

// count counts a write, unless it has failed.
func (x *run) count(n *int, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err == nil {
		*n++
	}
}

// review reports what a key's last result shows. It goes by the ledger, and not by what this run did, so that a later run says the same.
func (x *run) review(r *request) {
	now, e := r.now, r.now.Entry
	result := string(now.Status)
	if now.Code != "" {
		result += " (" + string(now.Code) + ")"
	}
	switch {
	case r.fate == declined && !r.cancelling && now.Status == client.Applied:
		x.note(r, Lost, "the key had been declined or cancelled, and is now applied")
	case r.Op == 0 && r.fate == applied && now.Status == "" && !slices.Contains(holdEndings, r.ended):
		x.note(r, Lost, "the key had been applied, but the files lack its request")
	case r.Op == 0 || now.Status == "":
	case r.fate == unanswered:
		x.note(r, Unknown, "the request had no answer, and is now %s", result)
	case r.fate == applied && !r.isPayment() && r.ended == "" && now.Status != client.Applied:
		x.note(r, Lost, "the request had been applied, and is now %s", result)
	}
	if !r.isPayment() || now.Status == "" || r.taken() || r.Op == wallet.OpPayment {
		return
	}
	if e.Hold != r.Hold {
		x.note(r, Altered, "it was paid without its hold, which was missing or had run out")
	}
	if wallet.Fee(e.Fee) != r.Fee {
		x.note(r, Altered, "it was sent without its fee, which had been returned")
	}
	if e.RefundOf == 0 && r.RefundOf != 0 {
		x.note(r, Altered, "it was sent without refund_of, so its credit can be refunded again")
	} else if e.RefundOf != r.RefundOf {
		x.note(r, Altered, "its refund_of is now %d", e.RefundOf)
	}
}
