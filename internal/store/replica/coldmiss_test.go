package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// heedless is a machine whose queries and writes run one function, which sees no error. Its store fails a test in which a panic is reported.
type heedless struct {
	*store
	appender
	call func(get func(key string) string) string
	runs *int
}

func (h heedless) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return h, nil }

func (h heedless) run(get func([]byte) ([]byte, error)) []byte {
	*h.runs++
	return []byte(h.call(func(key string) string { value, _ := get([]byte(key)); return string(value) }))
}

func (h heedless) Query(state kv.Reader, _ []byte) ([]byte, error) { return h.run(state.Get), nil }

func (h heedless) Execute(tx kv.Tx, _ replica.Stamp, _ []byte) ([]byte, error) {
	earlier, _ := tx.Get([]byte("k"))
	tx.Put([]byte("k"), append(earlier, '+'))
	return h.run(tx.Get), nil
}

// takeOver has the machine run the cell, once its rows so far have gone cold.
func (h heedless) takeOver(t *testing.T, s *script) {
	a := h.store
	goCold(t, a, s.named("b"))
	a.self.Boot++
	a.disk = a.disk.Image()
	a.group = replica.NewGroup(s.now, a.self, h, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "isolate\nplan b a b\ntell a b\nrun 1500ms\nopen\nserve\ntell a b\nrun 200ms")
}

func TestARequestThatRunsOutOfTimeBlamesNoPlaceThatAnswers(t *testing.T) {
	s := youngCell(t)
	a := s.named("a")
	heedless{store: a, runs: new(int), call: func(get func(string) string) string {
		if get("N1") == "" {
			return ""
		}
		return get("N2")
	}}.takeOver(t, s)
	got := s.ask("a", "call", msg.Request{}) + s.play(t, "run 2s")
	a.endHistoryReads(nil)
	if got += s.play(t, "run 2s"); got != "call: queued\ncall: queued\ncall: unavailable\n" {
		t.Errorf("got %q", got)
	}
	again := &msg.Request{Cell: theCell, Epoch: s.record.Epoch, Timeout: 400 * time.Millisecond, Body: []byte("call"), ID: uint64(len(s.requests) - 1)}
	for _, want := range []string{"call: unavailable\n", "call: no history\n"} { // Its gateway sends it again, with little time left.
		a.group.Step(s.now, msg.To(cell.FirstGuest), again)
		if got := s.play(t, "run 2s"); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

const coldRows = 300

func TestACallThatReadsOnAfterAMissRunsTwiceAndCountsOnce(t *testing.T) {
	for name, call := range map[string]func(get func(string) string) string{
		"it reads many rows": func(get func(string) string) string {
			for i := range coldRows {
				if get(fmt.Sprint("N-", i)) != "v" && get("k") == "" {
					return "lost"
				}
			}
			return get("N1")
		},
		"it looks until it finds": func(get func(string) string) string {
			for get("N1") == "" {
				get("k")
			}
			return get("N1")
		},
		"it panics": func(get func(string) string) string { return get("N1")[:1] },
	} {
		for _, write := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", write ", write), func(t *testing.T) {
				s, runs := youngCell(t), 0
				a := s.named("a")
				for i := range coldRows {
					s.play(t, fmt.Sprintf("write a N-%d:v", i))
				}
				s.play(t, "run 200ms")
				heedless{store: a, call: call, runs: &runs}.takeOver(t, s)

				got, fetches := s.ask("a", "call", msg.Request{Write: write})+s.play(t, "run 100ms"), len(a.historyReads)
				if hot := string(a.disk.Copy(theCell).State().Memory["k"]); got != "call: queued\n" || hot != "x" {
					t.Fatalf("the run that missed gave %q, and left %q", got, hot)
				}
				a.endHistoryReads(nil)
				if got := s.play(t, "run 200ms"); got != "call: done p\n" || runs != 2 || fetches != 1 {
					t.Errorf("got %q after %d runs and %d fetches", got, runs, fetches)
				}
				if hot := string(a.disk.Copy(theCell).State().Memory["k"]); (strings.Count(hot, "+") == 1) != write {
					t.Errorf("it has left %q", hot)
				}
			})
		}
	}
}
