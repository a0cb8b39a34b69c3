package replica_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

const rows = 5*msg.MaxSweptKeys + 7

func row(i int) []byte { return fmt.Appendf(nil, "a%05d", i) }

// largeCell has just opened on a and b, with c as its spare. Its one value that requests use comes after several stretches.
func largeCell(t *testing.T, prepare ...func(*store)) *script {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	for _, store := range s.stores[:3] {
		state := store.disk.Copy(theCell).State()
		state.Put([]byte("k"), []byte("x"))
		for i := range rows {
			state.Put(row(i), []byte("v"))
		}
		for _, f := range prepare {
			f(store)
		}
	}
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve spare=c\ntell a b c d\nrun 30ms")
	return s
}

func TestTheSweepFindsEachKindOfWrongRow(t *testing.T) {
	for kind, spoil := range map[string]func(kv.Memory, []byte){
		"changed": func(m kv.Memory, key []byte) { m.Put(key, []byte("w")) },
		"missing": func(m kv.Memory, key []byte) { m.Delete(key) },
		"extra":   func(m kv.Memory, key []byte) { m.Put(append(key, '+'), []byte("v")) },
	} {
		for _, wrong := range []string{"a", "b"} {
			for _, i := range []int{0, msg.MaxSweptKeys - 1, msg.MaxSweptKeys, rows - 1} {
				s := largeCell(t)
				s.play(t, "run 2s")
				spoil(s.named(wrong).disk.Copy(theCell).State().Memory, row(i))
				if out := s.play(t, "run 8s"); !strings.HasPrefix(out, wrong+" discards its copy") || strings.Count(out, "\n") != 1 {
					t.Errorf("with row %d %s at %s: %q", i, kind, wrong, out)
				}
			}
		}
	}
}

func TestTheSweepOfEqualStatesAddsNothingToTheLog(t *testing.T) {
	s := largeCell(t)
	const writes = 500
	out := s.play(t, strings.Repeat("write a y\nrun 7ms\n", writes)+"run 10s")
	if last := s.named("a").report.Last.Position; last != writes+1 || strings.Count(out, ": done") != writes {
		t.Errorf("the log ends at %d, and %d writes are done", last, strings.Count(out, ": done"))
	}
}

func TestOnlyAStateThatWasNeverSweptMakesReadsWait(t *testing.T) {
	s := largeCell(t)
	for _, step := range []struct{ what, play, home, atOnce, later string }{
		{"a new home", "run 1ms", "a", "", "read a: done x\n"},
		{"a swept home", "run 1s", "a", "read a: done x\n", ""},
		{"its standby, promoted", "isolate\nplan b b c\ntell a b c\nrun 300ms\nopen\ntell b c\nrun 30ms", "b", "read b: done x\n", ""},
	} {
		s.play(t, step.play)
		if atOnce, later := s.play(t, "read "+step.home), s.play(t, "run 30ms"); atOnce != step.atOnce || later != step.later {
			t.Errorf("%s answers %q at once, and %q a round trip later", step.what, atOnce, later)
		}
	}
}

func TestAReadThatAwaitsTheStandbyIsRefusedAtASeal(t *testing.T) {
	if out := largeCell(t).play(t, "cut b\nread a\nrun 50ms\nisolate\ntell a\nrun 5ms"); out != "read a: unavailable\n" {
		t.Errorf("got %q", out)
	}
}

// wrongImage is a disk whose Get, but not its Scan, has a wrong value for one key.
type wrongImage struct {
	replica.Disk
	key, value []byte
}

func (d wrongImage) Get(key []byte) ([]byte, error) {
	if bytes.Equal(key, d.key) {
		return d.value, nil
	}
	return d.Disk.Get(key)
}

func TestTheSweepFindsAValueThatOnlyGetHasWrong(t *testing.T) {
	for _, wrong := range []string{"a", "b"} {
		for _, value := range [][]byte{[]byte("w"), nil} {
			s := largeCell(t, func(store *store) {
				if store.name == wrong {
					stored := store.disk.Stored(theCell)
					stored.Disk = wrongImage{stored.Disk, row(rows - 1), value}
					store.group = replica.NewGroup(store.now, store.self, store, []replica.Stored{stored})
				}
			})
			if out := s.play(t, "run 2s"); !strings.HasPrefix(out, wrong+" discards its copy") {
				t.Errorf("with %q at %s: %q", value, wrong, out)
			}
		}
	}
}
