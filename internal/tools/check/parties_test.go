package check_test

import (
	"testing"

	h "github.com/ferrowise/cellgate/internal/tools/history"
)

func TestAHotAccountAndItsCellMatesAreReportedApart(t *testing.T) {
	mate := h.Users.Account(3)
	for i := uint64(4); mate.Cell(nil) != h.Hot.Cell(nil); i++ {
		mate = h.Users.Account(i)
	}
	w := newWorld()
	w.scenario.Hot = true
	read := func() {
		a := w.answer(h.Request{Op: h.ReadBalance, Account: h.Hot}, h.OK)
		a.Version, a.Balance = w.last(h.Hot).Version, w.last(h.Hot).Balance
	}
	w.deposit(h.Hot)
	payment := w.transfer(h.Hot)
	w.unpost(h.Hot)
	read()
	w.post(h.Hot, h.KindTransferIn, 5, payment.Key, alice)
	read() // This is sent 40 ms after the notice.
	read()
	w.transfer(mate)
	w.answer(h.Request{Op: h.Deposit, Account: mate, Amount: 1}, h.Overloaded)
	w.deposit(bob)

	r := w.check(t)
	if !r.Passed() || len(r.Parties) != 3 {
		t.Fatalf("%s: %v; %v", r.Verdict(), r.Violations, r.Parties)
	}
	for i, want := range [][2]int64{{5, 0}, {2, 1}, {1, 0}} {
		if p := r.Parties[i]; [2]int64{p.Attempts, p.Failed} != want {
			t.Errorf("%s: %d attempts and %d failed, want %v", p.Name, p.Attempts, p.Failed, want)
		}
	}
	if late := r.Parties[0].Credits.P99; late < 40*ms || late > 41*ms {
		t.Errorf("the credit was %v late", late)
	}
}
