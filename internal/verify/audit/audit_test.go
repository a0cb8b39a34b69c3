package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet/service"
)

type memoryView struct {
	kv.Memory
	open *atomic.Int64
}

func (memoryView) Applied() cell.Mark            { return cell.Mark{} }
func (memoryView) CheckFiles(func() error) error { return nil }
func (v memoryView) Close() error                { v.open.Add(-1); return nil }

func (v memoryView) Audit(visit func(key, value []byte), _ func() error) error {
	return v.Scan(firstKey, pastLastKey, func(key, value []byte) bool { visit(key, value); return true })
}

func TestARolledViewReadsLikeTheChangedState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	key := func() string { return string(rune('a' + random.IntN(12))) }
	scan := func(state kv.Reader, from, to string, most int) (seen []string) {
		_ = state.Scan([]byte(from), []byte(to), func(k, v []byte) bool {
			seen = append(seen, string(k)+"="+string(v))
			return len(seen) < most
		})
		return seen
	}
	for range 2000 {
		base := kv.Memory{}
		for range random.IntN(10) {
			base[key()] = []byte("old")
		}
		r, want := &rolled{memoryView{Memory: base}, map[string]string{}}, maps.Clone(base)
		for range random.IntN(10) {
			k, v := key(), []string{"", "new"}[random.IntN(2)]
			r.changes[k] = v
			_ = want.Apply(kv.Changes{}.Add([]byte(k), []byte(v)))
		}
		from, to, most := key(), key(), 1+random.IntN(10)
		if got, want := scan(r, from, to, most), scan(want, from, to, most); !slices.Equal(got, want) {
			t.Fatalf("%q over %q, %d from %s to %s: got %v, want %v", r.changes, base, most, from, to, got, want)
		}
		if got, _ := r.Get([]byte(from)); !bytes.Equal(got, want[from]) {
			t.Fatalf("%q over %q: %s is %q", r.changes, base, from, got)
		}
	}
}

// emptyStore counts its open views.
type emptyStore struct {
	Copies
	open atomic.Int64
}

func (s *emptyStore) View(cell.ID) (View, error) {
	s.open.Add(1)
	return memoryView{open: &s.open}, nil
}

func TestARunKeepsOthersOutUntilItIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(emptyStore)
		a := NewAuditor(service.App.Audit, store, new(Losses))
		order := func(run uint64) string {
			encoded, _ := json.Marshal(Order{Version: Version, Run: run, Cells: []int{3, 4}, Share: 1})
			defer synctest.Wait()
			return string(a.Take(encoded))
		}
		if order(1); !strings.Contains(order(2), "another verify") || store.open.Load() != 2 {
			t.Errorf("a second run was let in, or %d views are open", store.open.Load())
		}
		time.Sleep(abandonAfter + time.Second)
		if store.open.Load() != 0 || !strings.Contains(order(1), "given the run up") || strings.Contains(order(2), "refusal") {
			t.Error("an abandoned run has not made way")
		}
		if a.Close(); store.open.Load() != 0 {
			t.Error("Close left views open")
		}
	})
}

// stalledStore gives no view until its disk is let go.
type stalledStore struct {
	emptyStore
	disk chan struct{}
}

func (s *stalledStore) View(id cell.ID) (View, error) {
	<-s.disk
	return s.emptyStore.View(id)
}

func TestARunOnAStalledDiskEndsAndMakesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stalledStore{disk: make(chan struct{})}
		a := NewAuditor(service.App.Audit, store, new(Losses))
		// follow repeats an order as verify does, for twice the time that a step may take.
		follow := func(run uint64) (report string) {
			encoded, _ := json.Marshal(Order{Version: Version, Run: run, Cells: []int{3, 4}, Share: 1})
			for range 2 * stallAfter / time.Second {
				report = string(a.Take(encoded))
				time.Sleep(time.Second)
			}
			return report
		}
		for run := range uint64(2) {
			if report := follow(run); !strings.Contains(report, "stalled") {
				t.Errorf("run %d has got %s", run, report)
			}
		}
		close(store.disk)
		if report := follow(2); strings.Contains(report, "refusal") || store.open.Load() != 2 {
			t.Errorf("a run that only waits for its next order has got %s, with %d views open", report, store.open.Load())
		}
		a.Close()
	})
}

func TestRunsOnAStalledDiskDoNotGather(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stalledStore{disk: make(chan struct{})}
		a, taken := NewAuditor(service.App.Audit, store, new(Losses)), 0
		takes := func(run uint64) bool {
			encoded, _ := json.Marshal(Order{Version: Version, Run: run, Cells: []int{3}, Share: 1})
			return !strings.Contains(string(a.Take(encoded)), "refusal")
		}
		for run := range uint64(20) {
			if takes(run) {
				taken++
			}
			time.Sleep(2 * stallAfter)
		}
		close(store.disk)
		synctest.Wait()
		if again := takes(20); taken > 3 || !again {
			t.Errorf("%d runs waited for the disk; another is taken once it answers: %t", taken, again)
		}
		a.Close()
	})
}

// slowStore has cells with as many rows as their numbers. Each takes a second to open, and the lower ones take the longest to read.
type slowStore struct{ emptyStore }

type slowView struct{ memoryView }

func (v slowView) CheckFiles(func() error) error {
	time.Sleep(time.Second - time.Duration(len(v.Memory))*time.Millisecond)
	return nil
}

func (*slowStore) Marks(context.Context) (marks [cell.Count]cell.Mark, _ error) { return marks, nil }

func (s *slowStore) View(id cell.ID) (View, error) {
	time.Sleep(time.Second)
	s.open.Add(1)
	rows := kv.Memory{}
	for i := range id {
		rows[fmt.Sprint("key", i)] = []byte("value")
	}
	return slowView{memoryView{rows, &s.open}}, nil
}

func TestARunUsesIdleCoresOnlyIfItMayAndKeepsItsOrder(t *testing.T) {
	const cells = 16
	for _, c := range []struct {
		useIdle            bool
		idleCores, seconds int
	}{{true, 4, 1 + cells/4}, {true, 0, 2 * cells}, {false, 4, 2 * cells}} {
		synctest.Test(t, func(t *testing.T) {
			store, began := new(slowStore), time.Now()
			a := NewAuditor(nil, store, new(Losses))
			a.IdleCores = func() int { return c.idleCores }
			o := Order{Version: Version, Share: 1, UseIdle: c.useIdle}
			for id := range cells {
				o.Cells = append(o.Cells, id)
			}
			for ; o.Have < cells; time.Sleep(10 * time.Millisecond) {
				encoded, _ := json.Marshal(o)
				r, err := a.take(encoded)
				if err != nil {
					t.Fatal(err)
				}
				for _, f := range r.Findings {
					if f.Keys != int64(o.Have) {
						t.Errorf("%+v: the finding for cell %d is %+v", c, o.Have, f)
					}
					o.Have++
				}
				o.MarkAt, o.Targets = 1, make([]Target, cells)
				if r.Marks == nil {
					o.Targets = nil
				}
			}
			a.Close()
			if took := time.Since(began).Round(time.Second); took != time.Duration(c.seconds)*time.Second || store.open.Load() != 0 {
				t.Errorf("%+v: it took %v, and left %d views open", c, took, store.open.Load())
			}
		})
	}
}

func TestThePacerWorksItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		p := &pacer{ctx: context.Background(), share: 0.25, since: start}
		for range 1000 {
			time.Sleep(time.Millisecond) // work
			p.rest()
		}
		if took := time.Since(start); took != 4*time.Second {
			t.Errorf("a second of work took %v", took)
		}
	})
}

func TestThePacerTakesAWaitForRestUnlessTheStoreIsBusy(t *testing.T) {
	for slowdown, want := range map[time.Duration]time.Duration{1: 4 * time.Second, 4: 48 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			start, used := time.Now(), time.Duration(0)
			p := &pacer{ctx: t.Context(), share: 0.25, since: start}
			p.slowdown, p.processorTime = func() time.Duration { return slowdown }, func() time.Duration { return used }
			for range 1000 {
				time.Sleep(3 * time.Millisecond)
				used += time.Millisecond
				p.rest()
			}
			if took := time.Since(start); took != want {
				t.Errorf("with a slowdown of %d, a second of work and two of waiting took %v", slowdown, took)
			}
		})
	}
}

func FuzzOrder(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"version":%d,"cells":[1,255],"share":1,"have":7,"targets":[{},{}]}`, Version))
	f.Add(fmt.Appendf(nil, `{"version":%d,"cells":[256],"share":0,"have":-1}`, Version))
	f.Fuzz(func(t *testing.T, order []byte) {
		a := NewAuditor(service.App.Audit, new(emptyStore), new(Losses))
		defer a.Close()
		if report := a.Take(order); json.Unmarshal(report, new(Report)) != nil {
			t.Fatalf("the report is %q", report)
		}
	})
}

// refilledStore has filled its copy of cell 1 from a snapshot since that was pinned.
type refilledStore struct{ emptyStore }

func (*refilledStore) Marks(context.Context) (marks [cell.Count]cell.Mark, _ error) {
	marks[1] = cell.Mark{Epoch: 3, Position: 9}
	return marks, nil
}

func (*refilledStore) Entries(context.Context, cell.ID, cell.Mark, cell.Mark) ([]cell.Entry, error) {
	return nil, replica.ErrTrimmed
}

func TestACopyThatCannotReachItsOwnMarkSaysSoBeforeAnyIsChosenToCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAuditor(nil, new(refilledStore), new(Losses))
		defer a.Close()
		for o := (Order{Version: Version, Cells: []int{0, 1, 2}, Share: 1}); ; o.MarkAt = 1 {
			time.Sleep(10 * time.Millisecond)
			encoded, _ := json.Marshal(o)
			r, err := a.take(encoded)
			if err != nil || r.Marks != nil && !slices.Equal(r.Unable, []int{1}) {
				t.Fatalf("%+v: %v", r, err)
			} else if r.Marks != nil {
				return
			}
		}
	})
}
