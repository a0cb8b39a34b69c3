package backup

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// withHomesAhead runs a test for each of some errors of the homes' wall clocks. A member's has the opposite effect.
func withHomesAhead(t *testing.T, f func(w *world, ahead time.Duration)) {
	for _, ahead := range []time.Duration{0, 3 * time.Second, time.Hour, -time.Hour} {
		t.Run(fmt.Sprint("homes ahead by ", ahead), func(t *testing.T) {
			inWorld(t, 24*time.Hour, func(w *world) {
				w.change(func() {
					for id := range w.cells {
						w.cells[id].ahead = ahead
					}
				})
				w.run(5*time.Second + 100*time.Millisecond) // Nothing else is due at such times.
				f(w, ahead)
			})
		})
	}
}

// wantAges demands that each member dates its cut by the round before the one in which it was marked.
func (w *world) wantAges(ahead, atLeast time.Duration) {
	w.Helper()
	for i := range w.members {
		s := w.statusAt(i)
		if age := time.Since(s.Time.Add(-ahead)); age < atLeast || s.AgeSeconds != (age+cutEvery).Seconds() {
			w.Errorf("member %d says that a cut of %v ago lacks %v s", i, age, s.AgeSeconds)
		}
	}
}

func (w *world) holdBackCuts() {
	w.change(func() { w.closed[busyCells], w.homeless[busyCells] = true, true })
}

func TestACutsAgeDoesNotRestOnWallClocks(t *testing.T) {
	long.Test(t)
	withHomesAhead(t, func(w *world, ahead time.Duration) {
		if w.wantAges(ahead, 0); len(w.status().Behind) != 0 {
			w.Errorf("the cells %v are behind", w.status().Behind)
		}
		w.holdBackCuts()
		w.run(admin.StaleBackup)
		if s := w.status(); !s.Stale() || len(s.Behind) != 1 || s.Behind[0] != busyCells {
			w.Errorf("with one cell stuck, the status is %+v", s)
		}
		w.wantAges(ahead, admin.StaleBackup)
	})
}

func TestAnswersAreBoundedAndMakeNoCutLookFresh(t *testing.T) {
	const restorable, stuckFor = 100, 10000
	var as answers
	for cut := uint64(1); cut < restorable+stuckFor; cut++ {
		as.note(answer{cut, time.Duration(cut)}, min(cut, restorable))
	}
	if len(as) > maxAnswers || as.holdsBefore(restorable) != restorable-1 || as.holdsBefore(restorable+stuckFor) != restorable+stuckFor-1 {
		t.Errorf("the answers are %v", as)
	}
	for cut := range uint64(restorable + stuckFor) {
		if probe := as.holdsBefore(cut + 1); probe > time.Duration(cut) {
			t.Fatalf("cut %d is dated %d", cut+1, probe)
		}
	}
}

func TestAnAnnouncementThatIsHeardLateMakesNoCutLookFresh(t *testing.T) {
	long.Test(t)
	withHomesAhead(t, func(w *world, ahead time.Duration) {
		const follower = 1
		thaw := make(chan struct{})
		w.change(func() { w.frozen = map[cell.NodeID]chan struct{}{cell.Member(follower): thaw} })
		w.run(5 * time.Second)
		w.holdBackCuts()
		w.run(time.Minute)
		close(thaw)
		for range 10 {
			w.run(200 * time.Millisecond)
			if s := w.statusAt(follower); s.AgeSeconds < time.Since(s.Time.Add(-ahead)).Seconds() || s.AgeSeconds < 60 {
				w.Fatalf("after a minute with no cut, the follower has %+v", s)
			}
		}
	})
}

func TestGoingBackToAnEarlierCutDoesNotMakeItLookFresh(t *testing.T) {
	p := &progress{began: time.Now().Add(-time.Minute)}
	p.hear(msg.BackupNews{Cut: 14})
	for _, cut := range []uint64{10, 11} {
		p.hear(msg.BackupNews{Cut: cut})
		if age := p.age(p.holdsBefore(cut), time.Now().Add(time.Hour)); age < time.Minute {
			t.Errorf("cut %d, which nothing dates, is called %v old", cut, age)
		}
	}
}

func TestACutFromBeforeAMembersRunIsNoYoungerThanAnyClockSays(t *testing.T) {
	long.Test(t)
	withHomesAhead(t, func(w *world, ahead time.Duration) {
		w.holdBackCuts()
		w.run(time.Minute)
		w.stop()
		w.start()
		w.run(2 * time.Second)
		if s := w.status(); s.Cut == 0 || s.Clock.CutHolds != 0 || s.AgeSeconds < (time.Minute-ahead).Seconds() {
			w.Errorf("after the restart the status is %+v", s)
		}
		if w.run(admin.StaleBackup); !w.status().Stale() {
			w.Errorf("later it is %+v", w.status())
		}
	})
}

// The homes mark cuts that do not reach the archive, so members that restart announce those numbers again.
func TestTheLastCutHoldsEveryEarlierWriteThoughNumbersAreUsedAgain(t *testing.T) {
	long.Test(t)
	withHomesAhead(t, func(w *world, _ time.Duration) {
		w.stop()
		for store := range cell.NodeID(worldStores) {
			worldStore{w: w, id: cell.FirstStore + store}.Cut(w.status().Cut + 10)
		}
		w.cells[0].put("last", "1")
		written := w.cells[0].Applied()
		time.Sleep(time.Minute)
		w.start()
		var watch admin.CutWatch
		for began := time.Now(); !watch.Holds(w.status()); w.run(200 * time.Millisecond) {
			if time.Since(began) > 5*time.Second {
				w.Fatalf("there is no last cut: %+v", w.status())
			}
		}
		m := must(w.archive.Numbered(w.Context(), w.status().Cut))
		reader := must(w.archive.Read(m))
		defer reader.Close()
		if end := must(reader.Log(w.Context(), 0, m.Snapshot(0).Applied, func(_, _ []byte) error { return nil })); end.Mark.Less(written) {
			w.Errorf("cut %d ends at %v, beneath the write at %v", m.Cut, end.Mark, written)
		}
	})
}

func TestOnlyAHomeWithAWholeHeadVouchesForACut(t *testing.T) {
	const home = cell.FirstStore
	for name, spoil := range map[string]func(*msg.BackupRelay){
		"":                    func(*msg.BackupRelay) {},
		"another store":       func(r *msg.BackupRelay) { r.Store++ },
		"another run's probe": func(r *msg.BackupRelay) { r.Report.Probes[0].Run++ },
		"not whole":           func(r *msg.BackupRelay) { r.Report.Whole = nil },
		"no mark in the log":  func(r *msg.BackupRelay) { r.Report.Heads[0].Cut = 0 },
	} {
		c := NewCoordinator(nil, time.Now, slog.New(slog.DiscardHandler))
		c.progress, c.cluster.Homes[0] = newProgress("id", "url", nil), home
		r := &msg.BackupRelay{Store: home, Report: msg.BackupReport{
			Archive: "id", URL: "url", Heads: []msg.Head{{Seq: 1, Last: cell.Mark{Epoch: 1, Position: 9}, Cut: 7}},
			Probes: []msg.Probe{{Run: c.progress.run, At: time.Second}}, Whole: []cell.ID{0},
		}}
		spoil(r)
		c.HearRelay(r)
		as := &c.progress.cells[0].answers
		if as.holdsBefore(7) != 0 || (as.holdsBefore(8) == time.Second) != (name == "") {
			t.Errorf("%s: the answers are %v", name, *as)
		}
	}
}
