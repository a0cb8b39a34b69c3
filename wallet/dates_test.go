package wallet

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

const (
	day   = int64(24 * time.Hour / time.Microsecond)
	today = 20_000 * day
)

func TestAnAccountThatIsDatedInTheFutureComesBackOnceThatIsBeyondDoubt(t *testing.T) {
	for name, tc := range map[string]struct {
		ahead   int64
		settled bool
		version cellgate.Version
		falls   bool
	}{
		"a year":                {365 * day, true, cellgate.V2, true},
		"a time zone":           {day * 14 / 24, true, cellgate.V2, false},
		"by a clock in doubt":   {365 * day, false, cellgate.V2, false},
		"beside older programs": {365 * day, true, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t, 1)
			ann := h.fund(0, 0)
			h.at.UnixMicro = today + tc.ahead
			misdated := h.do(deposit(ann, "while-wrong", 10), OK).Entry.UnixMicro
			h.at.UnixMicro, h.at.TimeSettled, h.at.Version = today, tc.settled, tc.version
			dated := h.do(deposit(ann, "corrected", 100), OK).Entry.UnixMicro
			balanced(h)
			if !tc.falls {
				equal(t, dated, misdated)
				return
			}
			equal(t, dated, h.at.UnixMicro)
			equal(t, h.do(Command{Op: OpStatement, Account: ann, From: today - day, Until: today + day}, OK).Statement, Statement{Closing: Boundary{2, 110}})
		})
	}
}

func TestStatementsAuditsAndRecountsFollowALedgerWhoseTimeHasFallen(t *testing.T) {
	const days = 60
	h, random := newHome(t, 1), rand.New(rand.NewPCG(1, 2))
	ann := h.fund(0, 0)
	h.at.TimeSettled, h.at.Version = true, cellgate.V2
	var times []int64
	for i := range int64(days) {
		h.at.UnixMicro = today + i*day
		if i%7 < 2 { // Each wrong date is later passed by the right ones.
			h.at.UnixMicro += random.Int64N(20) * day
		}
		times = append(times, h.do(deposit(ann, strconv.Itoa(int(i)), 2), OK).Entry.UnixMicro)
		if i == days/2 {
			h.do(setStatus(ann, "a row that repeats the account", StatusFrozen), OK)
			h.do(setStatus(ann, "thaw", StatusOpen), OK)
		}
	}
	for until := today - day; until < today+2*days*day; until += day / 2 {
		var want Boundary
		for i, at := range times {
			if at < until {
				want = Boundary{uint64(i + 1), 2 * int64(i+1)}
			}
		}
		equal(t, h.do(Command{Op: OpStatement, Account: ann, Until: until}, OK).Statement.Closing, want)
	}
	balanced(h)
	key := accountKey(nil, ann)
	row, err := versions{}.Recount(h.applied, key)
	must(t, err)
	equal(t, row, h.applied[string(key)])

	a, _ := h.tables.account(ann)
	equal(t, len(a.falls.versions()) > 3, true)
	a.falls = ""
	h.tables.putAccount(ann, &a)
	h.commit()
	totals, err := Audit(h.id, h.applied)
	must(t, err)
	equal(t, len(totals.Problems) > 0, true)
}
