package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// probes runs for a time, and counts the Appends that a sends to b.
func (s *script) probes(d time.Duration) (n int) {
	a, b := s.named("a"), s.named("b")
	for range d / time.Millisecond {
		s.run(time.Millisecond)
		for _, f := range s.flying {
			if _, ok := f.m.(*msg.Append); ok && f.from == a && f.to == b && f.at == s.now+oneWay+a.lag {
				n++
			}
		}
	}
	return n
}

func TestProbesBackOffOnlyWhereTheyMayBeQueueing(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	want := func(when string, least, most int) {
		t.Helper()
		if n := s.probes(5 * time.Second); n < least || n > most {
			t.Errorf("%s, %d probes were sent in 5 s; want %d to %d", when, n, least, most)
		}
	}
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 200ms")
	s.play(t, "cut b\nisolate\nplan a a b\ntell a\nrun 2s")
	want("before any answer", 9, 10)
	if s.play(t, "heal b\nrun 600ms"); !s.named("b").report.Marked {
		t.Fatal("the next standby has no marker 600 ms after its link has healed")
	}
	s.play(t, "open\ntell a b\nrun 200ms\ncut b\nrun 2s")
	want("across a later cut", 100, 100)
	s.named("a").lag = 2 * time.Second
	s.play(t, "heal b\nrun 3s")
	want("behind a queue", 9, 10)
	s.named("a").lag = 0
	s.run(3 * time.Second)
	want("once that has drained", 100, 100)
}
