package wallet

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// Finding is what these tests need of one of package resend's.
type Finding struct {
	Kind, Account, Pocket, Detail string
	Amount                        int64
}

// ResendAfter runs package resend on a file, against a cluster that answers one command at a time, or is out of reach if it gives nil.
// That package imports this one, so the tests of package wallet_test provide it. ends has the times at which partial cuts ended cells.
var ResendAfter func(restore, file string, cluster func(Command) *Result, ends map[cellgate.Cell]time.Time) (findings []Finding, writes int, err error)

// The end of a cell that was given up, and that of one which may lack anything that a test has done.
var givenUpAt, endedEarlyAt = time.UnixMicro(1), time.UnixMicro(2)

// Resend is ResendAfter, where some cells have ended early.
func Resend(restore, file string, cluster func(Command) *Result, lost ...cellgate.Cell) (findings []Finding, writes int, err error) {
	ends := map[cellgate.Cell]time.Time{}
	for _, id := range lost {
		ends[id] = endedEarlyAt
	}
	return ResendAfter(restore, file, cluster, ends)
}

// follow has package resend work on a restored market, and returns what it says that each account has too much. In some trades the first runs
// are cut off at some call, before or after that takes effect. In those and more, a further run must change nothing.
func follow(t *testing.T, restored market, sales []*sale, used map[string]int, lost ...cellgate.Cell) (advances map[string]int64) {
	t.Helper()
	lines := restored.inFlight()
	restored.settle()
	for _, s := range sales {
		if !s.unrecorded {
			lines = append(lines, s.line())
		}
		if s.Hold != "" && s.ended.applied && s.ended.credit == 0 && s.Op == OpTransfer {
			used["returned capture"]++
		}
		if s.Op == OpTransfer && restored.homes[s.Cell()].pendingByDoubt(s.Account, cellgate.StoredKey(s.Tenant, s.Key)) {
			used["transfer in doubt"]++
		}
	}
	var writesLeft int
	var asked bool
	run := func() ([]Finding, int, error) {
		return Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
			if writesLeft == 0 {
				return nil
			}
			if c.Op == OpTransferStatus || c.Op == OpEntries { // Transfers land only when somebody waits for one.
				restored.settle()
			}
			r := restored.call(c)
			if c.Op == OpNameCurrency && r.Code == OK { // Its notices too land only for one who asks again.
				naming := restored.homes[namingCell]
				r.PendingCells = len(slices.DeleteFunc(slices.Clone(restored.homes), func(h *home) bool { return h == naming || h.currency != "" }))
				if asked {
					restored.settle()
				}
				asked = true
			}
			if c.Op.Writes() && c.Op != OpOpen && c.Op != OpNameCurrency && !r.Replayed {
				writesLeft--
			}
			if writesLeft == 0 && len(c.Key)%2 == 0 {
				return nil
			}
			return &r
		}, lost...)
	}
	for i := 0; i < 12 && len(sales)%8 == 0; i++ {
		writesLeft = 1 + (i+len(lines))%9
		if _, _, err := run(); err != nil {
			used["interruption"]++
		}
	}
	writesLeft = -1
	findings, _, err := run()
	must(t, err)
	before, again, writes := restored.accounts(), findings, 0
	if len(sales)%4 == 0 || len(sales) < 10 {
		again, writes, err = run()
		must(t, err)
	}
	for _, f := range slices.Concat(findings, again) {
		if !slices.Contains(findings, f) || !slices.Contains(again, f) {
			t.Errorf("only one of two runs has found %+v", f)
		}
	}
	if writes > 0 || !maps.Equal(restored.accounts(), before) {
		t.Errorf("a second run has changed an account, or made %d writes", writes)
	}

	advances = map[string]int64{}
	for _, f := range findings {
		if f.Kind == "lost" {
			advances[f.Account] -= f.Amount
		} else {
			advances[f.Account] += f.Amount
		}
		used[f.Kind]++
		if strings.Contains(f.Detail, "its key now has another result") {
			used["answered payment declined"]++
		}
		for remedy, words := range map[string]string{
			"transfer now paid": "transfer had been returned", "transfer now returned": "transfer had completed",
			"fee now paid": "fee had not been paid", "fee now returned": "fee had been paid",
			"lost credit": "debit without its credit", "stray credit": "credit without its debit", "stray fee": "fee without the credit",
		} {
			if f.Kind == "corrected" && strings.Contains(f.Detail, words) {
				used[remedy]++
			}
		}
	}
	for _, h := range restored.homes {
		for key := range h.applied {
			if key[0] == tableKey && strings.Contains(key, "-advance-") {
				used["advance"]++
			}
		}
	}
	return advances
}

// accounts returns the rows of all.
func (m market) accounts() map[string]string {
	rows := map[string]string{}
	for _, h := range m.homes {
		for key, value := range h.applied {
			if key[0] == tableAccount {
				rows[key] = string(value)
			}
		}
	}
	return rows
}

type object = map[string]any

func (m market) inFlight() (lines []string) {
	table := Tables[slices.IndexFunc(Tables, func(t cellgate.Table) bool { return t.InFlight })]
	for _, h := range m.homes {
		for _, key := range slices.Sorted(maps.Keys(h.applied)) {
			row, err := table.Row([]byte(key), h.applied[key])
			must(h, err)
			fields := object{}
			for i, value := range row {
				fields[table.Columns[i]] = value
			}
			if row != nil {
				lines = append(lines, jsonLine(fields))
			}
		}
	}
	return lines
}

// jsonLine leaves out the fields that are empty.
func jsonLine(fields object) string {
	text, _ := json.Marshal(present(fields))
	return string(text)
}

func present(fields object) object {
	maps.DeleteFunc(fields, func(_ string, v any) bool { return v == "" || v == false || v == int64(0) || v == uint64(0) })
	return fields
}

// line is the request as its caller has recorded it.
func (s *sale) line() string {
	body := present(object{"amount": s.Amount, "to": s.To, "hold": s.Hold, "override": s.Override, "refund_of": s.RefundOf, "seconds": s.Seconds, "currency": s.Currency})
	line := object{"token": by(s.Tenant, Command{}).Caller, "method": "POST", "key": s.Key, "body": body, "status": 200,
		"answer": object{"version": max(s.answer.Entry.Version, s.answer.Version)},
		"path":   "/v1/accounts/" + s.Account + map[Op]string{OpDeposit: "/deposits", OpWithdraw: "/withdrawals", OpTransfer: "/transfers", OpHold: "/holds", OpSetStatus: "/status"}[s.Op]}
	ending := map[bool]string{true: "completed", false: "returned"}
	if s.Fee != (Fee{}) {
		body["fee"] = object{"to": s.Fee.To, "amount": s.Fee.Amount}
	}
	if s.refunds != nil {
		tenant, key := cellgate.SplitKey(s.credit.Key)
		line["credit"] = object{"key": key, "tenant": tenant}
	}
	switch s.Op {
	case OpSetStatus:
		body["status"] = s.Status.String()
	case OpOpen:
		line["method"], line["status"] = "PUT", 201
	case OpNameCurrency:
		line["token"], line["method"], line["path"] = "admin", "PUT", "/v1/admin/currency"
	}
	switch {
	case s.unanswered:
		line["status"], line["answer"] = 0, nil
	case s.answer.Code.Declined():
		line["status"], line["answer"] = 422, object{"code": s.answer.Code.String()}
	case s.answer.Code != OK:
		panic(fmt.Sprintf("%+v", s))
	case s.Op == OpHold:
		line["ended"] = s.holdEnded.String()
	case s.Op == OpTransfer && !s.unsettled:
		line["ended"] = ending[s.ended.credit != 0]
		if s.ended.credit != 0 && s.Fee != (Fee{}) {
			line["fee_ended"] = ending[s.ended.feePaid]
		}
	}
	return jsonLine(line)
}
