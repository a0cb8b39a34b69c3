package soak

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

func TestMain(m *testing.M) { labtest.Main(m) }

const ms = time.Millisecond

// It demands no time, which a busy machine would break. It leaves out the slow disk, which needs strace.
func TestEveryAnswerOfAShortSoakIsRight(t *testing.T) {
	setup := scenario.Setup{Dir: labtest.Dir(t), Users: 2000, Shape: lab.Options{Binary: labtest.Binary(t), Stores: 1, Gateways: 1}}
	o := Options{Setup: setup, Rate: 500, Duration: 32 * time.Second, Every: 4 * time.Second, Kinds: []Kind{Crash, Pause, Cut}}
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatalf("seed %d: %v", r.Seed, err)
	}
	var report strings.Builder
	r.Print(&report)
	blamed := r.Unprovoked.Late
	for _, f := range r.Faults {
		blamed += f.Late
	}
	if !r.Check.Passed() || r.Check.Acknowledged == 0 || len(r.Faults) != 8 || blamed != r.Late {
		t.Error(report.String())
	}
}

func TestASeedFixesTheFaults(t *testing.T) {
	sites := []string{"a", "b", "c"}
	var nodes []lab.Node
	for _, role := range roles {
		nodes = append(nodes, lab.Node{Name: string(role), Role: role})
	}
	o := Options{Duration: time.Hour, Every: 20 * time.Second, Kinds: Kinds, Seed: 1}
	faults, kinds := o.draw(nodes, sites), map[Kind]bool{}
	for i, f := range faults {
		kinds[f.Kind] = true
		if f.At != o.Every/2+time.Duration(i)*o.Every || f.Length > o.Every/2 || f.Other == f.Target || f.SyncDelay > mostSyncDelay {
			t.Errorf("fault %d is %v, at %v", i, f, f.At)
		}
	}
	if len(faults) != 180 || len(kinds) != len(Kinds) || !reflect.DeepEqual(faults, o.draw(nodes, sites)) {
		t.Errorf("%d faults of %d kinds, or others the second time", len(faults), len(kinds))
	}
	o.Seed++
	if reflect.DeepEqual(faults, o.draw(nodes, sites)) {
		t.Error("another seed drew the same")
	}
}

func TestEachLateCallGetsItsFaultAndCause(t *testing.T) {
	pause, roll := Fault{Kind: Pause, At: 10 * time.Second, Length: 9 * time.Second}, Fault{Kind: rolled, At: 11 * time.Second, Length: time.Second}
	var moves [cell.Count][]move
	moves[7] = []move{{16 * time.Second, cell.Isolated, meta.CauseStoreDead}, {17 * time.Second, cell.Open, meta.CauseStoreDead}}
	refused := []load.Try{{Received: 100 * ms, Code: history.Overloaded}, {Sent: 2000 * ms, Received: 2500 * ms}}
	for _, test := range []struct {
		// The tries' times count from due.
		due        time.Duration
		tries      []load.Try
		unanswered bool
		fault      Kind
		what       string
	}{
		{time.Second, []load.Try{{Sent: 1500 * ms}}, false, "before", "write that the generator was behind with, cell in place"},
		{15 * time.Second, []load.Try{{}, {Sent: 600 * ms, Received: 2500 * ms}}, false, Pause, "write held, cell moved for store_dead"},
		{18 * time.Second, refused, false, Pause, "write that backed off after overloaded, cell in place"},
		{30 * time.Second, refused[:1], true, rolled, "write given up after overloaded, cell in place"},
	} {
		c := load.Call{Op: history.Deposit, Cell: 7, Due: test.due, Ended: test.due + 2500*ms, Answered: !test.unanswered}
		for _, try := range test.tries {
			try.Sent += c.Due
			if try.Received != 0 {
				try.Received += c.Due
			}
			c.Tries = append(c.Tries, try)
		}
		r := Result{Faults: []Blamed{{Fault: roll}, {Fault: pause}}}
		r.blame([]load.Call{c}, moves)
		for _, f := range append(r.Faults, r.Unprovoked) {
			if guilty := f.Kind == test.fault; guilty != (f.Late == 1) || guilty && f.Causes[0].What != test.what {
				t.Errorf("%q: %s has %d, %+v", test.what, f.Kind, f.Late, f.Causes)
			}
		}
	}
}

func TestTheVerdictNamesEachMiss(t *testing.T) {
	r := Result{Check: new(check.Report), Requests: 199_998}
	r.count(load.Call{Answered: true, Ended: Limit})
	r.count(load.Call{Answered: true, Ended: Limit + 1})
	r.count(load.Call{})
	// A cache fills at first, a gateway has one burst, and a member leaks.
	samples := make([]sample, 4*leastSamples)
	for i := range samples {
		samples[i] = sample{{min(float64(10*i), 300)}, {40, float64(20 + i)}, {50}}
	}
	samples[len(samples)-1][2][0] = 500
	if err := r.Verdict(); err != nil {
		t.Errorf("two late in 200,000: %v", err)
	}
	r.count(load.Call{})
	r.Levels, r.Rollout = levels(samples), &Rollout{Failure: "undone"}
	const want = "3 requests were late, and 2 may be\nthe rollout did not finish: undone\na controller's use grew from 56 to 104 (open files)"
	if err := r.Verdict(); err == nil || err.Error() != want {
		t.Errorf("the verdict is %v", err)
	}
}
