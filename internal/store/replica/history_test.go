package replica_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

var errPlacesDown = errors.New("no place answers")

func (s *store) StartHistoryRead(_ cell.ID, r replica.HistoryRead) bool {
	s.historyReads = append(s.historyReads, r)
	return true
}

func (s *store) endHistoryReads(err error) {
	for _, r := range s.historyReads {
		if err == nil {
			r.Miss.(*memdisk.HistoryMiss).Fetch()
		}
		s.group.HistoryReadDone(s.now, theCell, r, err)
	}
	s.historyReads = nil
}

const local = time.Second

func (s *store) tend() *period.Period { return s.group.TendHistory(s.now, theCell, local, [16]byte{1}) }

// awaitDue tends the cell until a period is to be built.
func (s *store) awaitDue(t *testing.T) *period.Period {
	t.Helper()
	for range 50 {
		if p := s.tend(); p != nil {
			return p
		}
		s.run(100 * time.Millisecond)
	}
	t.Fatal("no period is due")
	return nil
}

// goCold has all the append-only rows so far go cold on a home and its standby.
func goCold(t *testing.T, home, standby *store) {
	t.Helper()
	p := home.awaitDue(t)
	if !home.group.NameVolume(home.now, theCell, p, home.disk.Copy(theCell).Volume(p.Number)) {
		t.Fatal("the volume is not named")
	}
	home.run(300 * time.Millisecond)
	for _, s := range []*store{home, standby} {
		s.disk.Copy(theCell).Flush()
		if adopted, err := s.disk.Copy(theCell).Adopt(); !adopted {
			t.Fatalf("%s adopts nothing: %v", s.name, err)
		}
	}
}

// youngCell has the rows N1 and N2 in an append-only table, and x in its hot row.
func youngCell(t *testing.T) *script {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	s.allowStandbyReads()
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms\nwrite a x\nwrite a N1:p\nwrite a N2:q\nrun 200ms")
	return s
}

// ask returns what the store answers at once.
func (s *script) ask(name, body string, r msg.Request) string {
	s.out.Reset()
	r.ID, r.Cell, r.Epoch, r.Timeout, r.Body = uint64(len(s.requests)), theCell, s.record.Epoch, 4*time.Second, []byte(body)
	s.requests = append(s.requests, body)
	s.named(name).group.Step(s.now, msg.To(cell.FirstGuest), &r)
	return s.out.String()
}

func TestAMessageWaitsForColdRowsAndHoldsUpNoOther(t *testing.T) {
	const read, write = false, true
	for name, tc := range map[string]struct {
		body  string
		write bool
		// meanwhile is done while the places are asked, and err is their answer.
		meanwhile string
		err       error
		want      string
	}{
		"a query":                       {"N1?", read, "", nil, "N1?: done p\n"},
		"a scan":                        {"N1~2", read, "", nil, "N1~2: done pq\n"},
		"a write":                       {"N2!", write, "", nil, "N2!: done q\n"},
		"a put finds the row":           {"N2:other", write, "", nil, "a undoes a call: " + replica.ErrMachine.Error() + ": it changed the row \"N2\", whose table is append-only\nN2:other: unavailable\n"},
		"a query with no place":         {"N1?", read, "", errPlacesDown, "N1?: no history\n"},
		"a write with no place":         {"N2:other", write, "", errPlacesDown, "N2:other: no history\n"},
		"a place that never answers":    {"N2!", write, "run 3450ms", nil, "N2!: no history\n"},
		"a write needs its epoch again": {"N2!", write, "isolate\ntell a", nil, "N2!: stale\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := youngCell(t)
			a, b := s.named("a"), s.named("b")
			goCold(t, a, b)
			got := s.ask("a", tc.body, msg.Request{Write: tc.write})
			want := tc.body + ": queued\nread a: done x\nwrite a N3:r: done\n"
			if got += s.play(t, "read a\nrun 30ms\nwrite a N3:r\nrun 60ms"); got != want {
				t.Errorf("during the read: %q, want %q", got, want)
			}
			got = s.play(t, tc.meanwhile)
			a.endHistoryReads(tc.err)
			if got += s.play(t, "run 200ms"); got != tc.want {
				t.Errorf("after the read: %q, want %q", got, tc.want)
			}
			if left := a.group.Leftovers(); len(b.historyReads) > 0 || left != "" {
				t.Errorf("the standby has called a place %d times, and the home has left %q", len(b.historyReads), left)
			}
		})
	}
}

func TestAStandbyLeavesColdReadsToItsHome(t *testing.T) {
	s := youngCell(t)
	goCold(t, s.named("a"), s.named("b"))
	got := s.ask("b", "N1?", msg.Request{AtStandby: true}) + s.ask("b", "", msg.Request{AtStandby: true})
	if want := "N1?: ask the home\n: done x\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAStandbyAsksAPlaceBeforeAKeyThatItMatchesIsUsed(t *testing.T) {
	for key, want := range map[string]string{"N3": "write a N3:r: done\n", "N1": "a stands down"} {
		s := youngCell(t)
		a, b := s.named("a"), s.named("b")
		goCold(t, a, b)
		a.disk.Copy(theCell).Misread([]byte("N1"), nil)
		b.disk.Copy(theCell).Collides = func([]byte) bool { return true }
		if got := s.play(t, "write a "+key+":r\nrun 300ms"); got != "" || len(b.historyReads) != 1 {
			t.Fatalf("%s: with %d reads of a place under way: %q", key, len(b.historyReads), got)
		}
		b.endHistoryReads(nil)
		if got := s.play(t, "run 500ms"); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", key, got, want)
		}
	}
}

// careless is a machine that takes any error for an absent row.
type careless struct {
	*store
	appender
}

func (c careless) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return c, nil }

func (careless) Query(state kv.Reader, key []byte) ([]byte, error) {
	value, _ := state.Get(key)
	return append(value, '.'), nil
}

func TestAMachineCannotIgnoreAMiss(t *testing.T) {
	s := youngCell(t)
	a := s.named("a")
	goCold(t, a, s.named("b"))
	a.self.Boot++
	a.disk = a.disk.Image()
	a.group = replica.NewGroup(s.now, a.self, careless{store: a}, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "isolate\nplan b a b\ntell a b\nrun 1500ms\nopen\nserve\ntell a b\nrun 200ms")
	got := s.ask("a", "N1", msg.Request{}) + s.play(t, "run 50ms")
	a.endHistoryReads(nil)
	if got += s.play(t, "run 50ms"); got != "N1: queued\nN1: done p.\n" {
		t.Errorf("got %q", got)
	}
}

// unfinalized is a store of a cluster that can still go back to the first version.
type unfinalized struct{ *store }

func (unfinalized) ClusterVersion() version.Version { return version.V1 }

func TestNothingAboutHistoryIsWrittenBeforeTheSecondVersion(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a := s.named("a")
	a.disk.Schema.AppendOnly = "N"
	a.group = replica.NewGroup(s.now, a.self, unfinalized{a}, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "run 1200ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms\nwrite a N1:p\nrun 200ms")
	a.tend()
	s.run(200 * time.Millisecond)
	if rows := a.disk.Copy(theCell).State().Memory; len(rows) != 1 {
		t.Errorf("the state has %q", rows)
	}
}

func TestPeriodsEndOneAtATimeAndOnlyWithRows(t *testing.T) {
	s := youngCell(t)
	a := s.named("a")
	ended := func() int {
		for range 40 {
			a.tend()
			s.run(100 * time.Millisecond)
		}
		list, err := period.ReadList(a.disk.Copy(theCell).State())
		if err != nil {
			t.Fatal(err)
		}
		return len(list.Periods)
	}
	if s.named("b").tend() != nil || a.group.TendHistory(s.now, theCell, 0, [16]byte{}) != nil {
		t.Fatal("a period is due")
	}
	began := s.now
	first := a.awaitDue(t)
	if s.play(t, "write a N3:r"); s.now-began < local || ended() != 1 {
		t.Fatalf("the first was due after %v, or another has ended before it had a volume", s.now-began)
	}
	other := *first
	other.End.Epoch++
	if a.group.NameVolume(s.now, theCell, &other, []byte("v")) {
		t.Error("a volume of another log is named")
	}
	goCold(t, a, s.named("b"))
	if a.group.NameVolume(s.now, theCell, first, []byte("v")) {
		t.Error("a period is given a second volume")
	}
	goCold(t, a, s.named("b"))
	if s.play(t, "write a y"); ended() != 2 {
		t.Error("a period has ended with no rows")
	}
}

func TestATimerWaitsForColdRowsAndIsThenPassedOver(t *testing.T) {
	for _, down := range []bool{false, true} {
		a := &alarms{T: t, script: &script{rig: newRig(), record: cell.Record{Cell: theCell}}}
		for _, s := range a.script.stores {
			a.boot(s, &memdisk.Disk{Schema: kv.Schema{AppendOnly: "N"}})
		}
		a.play("run 500ms")
		a.move("a", "b")
		a.write("N1 0s")
		a.play("run 500ms")
		home := a.home()
		goCold(t, home, a.script.named("b"))
		a.write("read:N1 100ms")
		a.write("x 200ms")
		if a.play("run 900ms"); a.state()["x"] != nil || len(home.historyReads) != 1 {
			t.Fatalf("with %d reads under way, the next timer has %q", len(home.historyReads), a.state()["x"])
		}
		if down {
			home.endHistoryReads(errPlacesDown)
			a.expectFires("x", 0, a.script.now+time.Second)
			if a.play("run 6s"); a.state()["read:N1"] != nil {
				t.Fatal("the timer has fired without its row")
			}
		}
		home.endHistoryReads(nil)
		a.expectFires("read:N1", 0, a.script.now+time.Second)
		if a.state()["x"] == nil {
			t.Error("the next timer has not fired")
		}
	}
}
