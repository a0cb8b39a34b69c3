package replica_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// wideRows makes a largeCell's state take several entries to check.
func wideRows(s *store) {
	for i := range rows {
		s.disk.Copy(theCell).State().Put(row(i), bytes.Repeat([]byte("v"), 200))
	}
}

// checkState has a check all of a's state, with some steps after each call. It returns what those printed.
func checkState(t *testing.T, s *script, steps string) (check replica.StateCheck, out string, err error) {
	for calls := 0; err == nil && !check.Agreed && calls < 100; calls++ {
		check, err = s.named("a").group.CheckState(s.now, theCell, check, nil)
		out += s.play(t, steps)
	}
	return check, out, err
}

func TestAStateCheckFindsEachKindOfWrongRowAheadOfTheSweep(t *testing.T) {
	for kind, spoil := range map[string]func(kv.Memory, []byte){
		"changed": func(m kv.Memory, key []byte) { m.Put(key, []byte("w")) },
		"missing": func(m kv.Memory, key []byte) { m.Delete(key) },
		"extra":   func(m kv.Memory, key []byte) { m.Put(append(key, '+'), []byte("v")) },
	} {
		// A step holds 1,273 rows.
		for _, i := range []int{0, 1272, 1273, rows - 1} {
			for _, wrong := range []string{"a", "b"} {
				s := largeCell(t, wideRows)
				s.play(t, "run 2s")
				spoil(s.named(wrong).disk.Copy(theCell).State().Memory, row(i))
				check, out, err := checkState(t, s, "run 2ms")
				out += s.play(t, "run 400ms")
				if check.Agreed || !errors.Is(err, replica.ErrDisputed) || !strings.HasPrefix(out, wrong+" discards its copy") || !strings.Contains(out, "in the rows from") {
					t.Errorf("with row %d %s at %s: %+v, %v, %q", i, kind, wrong, check, err, out)
				}
			}
		}
	}
}

func TestEqualStatesAgreeWhileTheyAreWritten(t *testing.T) {
	s := largeCell(t, wideRows)
	s.play(t, "run 100ms")
	if check, out, err := checkState(t, s, "write a y\nrun 2ms"); !check.Agreed || err != nil || strings.Contains(out, "discards") {
		t.Errorf("%+v, %v, %q", check, err, out)
	}
}

func TestAStateCheckNeedsOneStandbyThroughout(t *testing.T) {
	for steps, want := range map[string]error{
		"cut b\nrun 1s":   replica.ErrCannotCheck,
		"isolate\ntell a": replica.ErrTermOver,
		"isolate\nplan a a c\ntell a b c\nrun 300ms\nopen\ntell a c\nrun 300ms": replica.ErrTermOver,
	} {
		s := largeCell(t, wideRows)
		s.play(t, "run 100ms")
		if check, _, err := checkState(t, s, steps+"\nrun 5ms"); check.Agreed || !errors.Is(err, want) {
			t.Errorf("after %q: %+v, %v", steps, check, err)
		}
	}
}
