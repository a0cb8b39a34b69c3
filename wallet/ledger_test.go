package wallet

import (
	"errors"
	"math"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

func TestStatementsJoinUpAndCostALogarithm(t *testing.T) {
	const entries = 1000
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	equal(t, h.do(Command{Op: OpStatement, Account: ann, From: -5, Until: 5}, OK).Statement, Statement{})
	var times []int64
	for i := range int64(entries) {
		h.at.UnixMicro = 100 + i/3 - 50*(i%7/6) // Entries share times, and the clock jumps back.
		times = append(times, h.start(deposit(ann, strconv.Itoa(int(i)), 2)).Entry.UnixMicro)
	}
	h.commit()
	var version int64
	var opening Boundary
	for from := range int64(500) {
		for version < entries && times[version] < from+1 {
			version++
		}
		state, c := &counted{Memory: h.applied}, Command{Op: OpStatement, Account: ann, From: from, Until: from + 1}
		closing := Boundary{uint64(version), 2 * version}
		equal(t, h.result(h.Query(state, c.Encode(nil))).Statement, Statement{opening, closing})
		if opening = closing; state.reads > 1+2*11 {
			t.Fatalf("a statement took %d reads", state.reads)
		}
	}
	equal(t, opening.Version, entries)
}

func TestPageAfterAVersionIsOldestFirst(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	for i := range 6 {
		h.do(deposit(ann, strconv.Itoa(i), 1), OK)
	}
	for _, c := range []struct {
		after, before uint64
		want          []uint64
	}{{0, 0, []uint64{1, 2, 3}}, {4, 0, []uint64{5, 6}}, {6, 0, nil}, {math.MaxUint64, 0, nil}, {1, 4, []uint64{2, 3}}, {5, 2, nil}} {
		var got []uint64
		for _, e := range h.do(Command{Op: OpEntries, Account: ann, Limit: 3, After: &c.after, Before: c.before}, OK).Entries {
			got = append(got, e.Version)
		}
		equal(t, got, c.want)
	}
	h.applied.Delete(ledgerKey(nil, ann, 3))
	for after := range uint64(6) {
		_, err := h.Query(h.applied, (&Command{Op: OpEntries, Account: ann, Limit: 3, After: &after}).Encode(nil))
		equal(t, errors.Is(err, kv.ErrMissing), after < 3)
	}
}
