package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Three stores, each in the life that records name.
var (
	procA = cell.Proc{Store: 10, Boot: 1}
	procB = cell.Proc{Store: 11, Boot: 2}
	procC = cell.Proc{Store: 12, Boot: 3}
)

func restarted(p cell.Proc) cell.Proc { return cell.Proc{Store: p.Store, Boot: p.Boot + 100} }

func mark(e cell.Epoch, p cell.Position) cell.Mark { return cell.Mark{Epoch: e, Position: p} }

type heard struct {
	from cell.Proc
	msg.Report
}

// having returns what a member knows once some stores, which are up, have reported.
func having(reports ...heard) *facts.Moment {
	h := facts.New(1, celltest.Topology(5, 1))
	for _, r := range reports {
		h.HearBeat(0, r.from.Store, &msg.Beat{Boot: r.from.Boot, Seq: 1, Whole: true, Reports: []msg.Report{r.Report}})
		h.Store(r.from.Store).Health = facts.HealthUp
	}
	return h.At(time.Minute, time.Time{}, meta.NewState())
}

func TestLogSourceRule(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Spare: procC.Store, Marker: mark(4, 10)}
	a, b := restarted(procA), restarted(procB)
	at := func(p cell.Proc, epoch cell.Epoch, last cell.Mark) heard {
		return heard{p, msg.Report{Epoch: epoch, Last: last}}
	}
	// beside has a pair whose logs end at 6/20, and third copies that have applied 6/15.
	beside := func(thirds ...[]cell.Mark) []heard {
		all := []heard{at(a, 9, mark(6, 20)), at(b, 9, mark(6, 19))}
		for i, ends := range thirds {
			p, n := cell.Proc{Store: procC.Store + cell.NodeID(i), Boot: procC.Boot}, len(ends)-1
			all = append(all, heard{p, msg.Report{Epoch: 9, Complete: true, Applied: mark(6, 15), Ends: ends[:n], Last: ends[n]}})
		}
		return all
	}
	for _, c := range []struct {
		name  string
		heard []heard
		want  []cell.Proc
	}{
		{"nobody heard", nil, nil},
		{"verified members need not have sealed", []heard{at(procA, 8, mark(6, 20)), at(procB, 8, mark(6, 19))}, []cell.Proc{procA, procB}},
		{"verified beats longer", []heard{at(a, 9, mark(6, 30)), at(procB, 9, mark(6, 20))}, []cell.Proc{procB}},
		{"a copy's own boot id counts", []heard{{procA, msg.Report{Epoch: 9, Boot: 77, Last: mark(6, 20)}}}, nil},
		{"one unverified member is not enough", []heard{at(b, 9, mark(6, 20)), at(procC, 9, mark(6, 20))}, nil},
		{"nor is a report of an earlier epoch", []heard{at(a, 8, mark(6, 10)), at(b, 9, mark(6, 20))}, nil},
		{"the greater last entry wins", []heard{at(a, 9, mark(6, 19)), at(b, 9, mark(6, 20))}, []cell.Proc{b}},
		{"by epoch before position", []heard{at(a, 9, mark(7, 15)), at(b, 9, mark(6, 20))}, []cell.Proc{a}},
		{"it must reach the pair's marker", []heard{at(a, 9, mark(3, 50)), at(b, 9, mark(0, 0))}, nil},
		{"a third copy that goes further wins", beside([]cell.Mark{mark(6, 21)}), []cell.Proc{procC}},
		{"also in a later epoch", beside([]cell.Mark{mark(6, 20), mark(7, 22)}), []cell.Proc{procC}},
		{"but not by the marker of a failed force", beside([]cell.Mark{mark(8, 16)}), []cell.Proc{a}},
		{"nor by early writes above it", beside([]cell.Mark{mark(6, 19), mark(8, 40)}), []cell.Proc{a}},
		{"nor does a marker beat a longer third copy", beside([]cell.Mark{mark(6, 25)}, []cell.Mark{mark(6, 20), mark(8, 30)}), []cell.Proc{procC}},
		{"in either order", beside([]cell.Mark{mark(6, 20), mark(8, 30)}, []cell.Mark{mark(6, 25)}), []cell.Proc{{Store: procC.Store + 1, Boot: procC.Boot}}},
	} {
		if got := LogSources(having(c.heard...), r); !slices.Equal(got, c.want) {
			t.Errorf("%s: log sources are %v, want %v", c.name, got, c.want)
		}
	}
}

// afterOldPlan is like having, for members that have seen a plan on two restarted stores begin in epoch 7, and then r.
func afterOldPlan(t *testing.T, r cell.Record, reports ...heard) *facts.Moment {
	t.Helper()
	m, sealed := having(reports...), cell.Record{Epoch: 6, State: cell.Isolated, Home: r.Home, Standby: r.Standby, Marker: r.Marker}
	plan := CatchingUp(sealed, cell.Plan{})
	apply(t, m.State, meta.Command{}, meta.CauseRecovered, sealed)
	apply(t, m.State, meta.Command{}, meta.CauseLogsCompared, plan)
	apply(t, m.State, meta.Command{}, meta.CauseRestarted, Successor(plan, cell.Isolated), r)
	if err := m.State.Restore(m.State.Snapshot()); err != nil {
		t.Fatal(err)
	}
	return m
}

// logOf reports a whole log in epoch 9, whose epochs end at some entries.
func logOf(p cell.Proc, applied cell.Mark, ends ...cell.Mark) heard {
	n := len(ends) - 1
	return heard{p, msg.Report{Epoch: 9, Complete: true, Applied: applied, Ends: ends[:n], Last: ends[n], Marked: ends[n].Epoch == 9}}
}

func TestALogIsJudgedByWhatLiesBeneathPlansOnRestartedMembers(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Spare: procC.Store, Marker: mark(4, 10)}
	a, b, base := restarted(procA), restarted(procB), mark(6, 12)
	marked, old := logOf(a, base, mark(6, 15), mark(7, 30)), logOf(b, base, mark(6, 15))
	for name, c := range map[string]struct {
		heard      []heard
		want       []cell.Proc
		wantBacked []cell.Proc // if the plan was on a verified member, and so may have committed
	}{
		"nobody has more":           {[]heard{marked, old, logOf(procC, base, mark(6, 15))}, []cell.Proc{a}, []cell.Proc{a}},
		"the spare has more":        {[]heard{marked, old, logOf(procC, base, mark(6, 16))}, []cell.Proc{procC}, []cell.Proc{a}},
		"beneath a marker":          {[]heard{marked, old, logOf(procC, base, mark(6, 16), mark(8, 17))}, []cell.Proc{procC}, []cell.Proc{a}},
		"the partner has more":      {[]heard{marked, logOf(b, base, mark(6, 16))}, []cell.Proc{b}, []cell.Proc{a}},
		"and has applied it":        {[]heard{marked, logOf(b, mark(6, 16), mark(6, 16))}, []cell.Proc{b}, []cell.Proc{b}},
		"the spare has applied it":  {[]heard{marked, old, logOf(procC, mark(6, 16), mark(6, 16))}, nil, nil},
		"the plan was promoted too": {[]heard{logOf(a, mark(7, 16), mark(7, 30)), logOf(b, base, mark(6, 20))}, []cell.Proc{a}, []cell.Proc{a}},
	} {
		if got := LogSources(afterOldPlan(t, r, c.heard...), r); !slices.Equal(got, c.want) {
			t.Errorf("%s: log sources are %v, want %v", name, got, c.want)
		}
		if got := LogSources(having(c.heard...), r); !slices.Equal(got, c.wantBacked) {
			t.Errorf("%s: after another plan, log sources are %v, want %v", name, got, c.wantBacked)
		}
	}
}

func TestAForceCountsNoEntryOfAPlanOnRestartedMembers(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Spare: procC.Store, Marker: mark(4, 10)}
	marked := logOf(restarted(procA), mark(6, 12), mark(6, 15), mark(7, 30))
	whole := logOf(procC, mark(6, 16), mark(6, 20))
	tail := heard{procC, msg.Report{Epoch: 9, Beneath: mark(6, 14), Last: mark(6, 20)}}
	for _, spare := range []heard{whole, tail} {
		v := Salvager{afterOldPlan(t, r, marked, spare), func(cell.Record, cell.Proc, *facts.Store) bool { return true }}
		if way := v.Best(r, func(Salvage) bool { return true }); way.Kept != spare.Last {
			t.Errorf("beside %+v, a force keeps %v", spare.Report, way.Kept)
		}
	}
}

func TestAForceOntoAFailedPlansMarkerGivesUpWhatASpareHasBeyondIt(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Spare: procC.Store, Marker: mark(4, 10)}
	marked, spare := logOf(restarted(procA), mark(6, 12), mark(6, 15), mark(7, 16)), mark(6, 16)
	v := Salvager{afterOldPlan(t, r, marked), func(cell.Record, cell.Proc, *facts.Store) bool { return true }}
	way := v.Best(r, func(Salvage) bool { return true })
	if way.Source == facts.Nobody {
		t.Fatal("there is no way to force")
	}
	if force := (cell.Force{Epoch: r.Epoch + 1, Kept: way.Kept}); !force.GivesUp(spare) {
		t.Errorf("a force that keeps %v takes the spare's %v for kept", way.Kept, spare)
	}
}

func TestAPlanOnRestartedMembersIsJudgedAgain(t *testing.T) {
	a, b, base := restarted(procA), restarted(procB), mark(6, 12)
	r := cell.Record{Epoch: 9, State: cell.CatchingUp, Home: procA, Standby: procB, Marker: mark(4, 10), Plan: cell.Plan{Source: a, Home: a, Standby: b}}
	for name, c := range map[string]struct {
		spare heard
		want  bool
	}{
		"as much":            {logOf(procC, mark(6, 15), mark(6, 15)), false},
		"a failed plan more": {logOf(procC, base, mark(6, 15), mark(7, 40)), false},
		"a write more":       {logOf(procC, base, mark(6, 16)), true},
		"only a later tail":  {heard{procC, msg.Report{Epoch: 9, Beneath: mark(6, 16), Last: mark(6, 16), Unsound: true}}, true},
	} {
		m := afterOldPlan(t, r, logOf(a, base, mark(6, 15), mark(9, 16)), c.spare)
		if got := Disproved(m, r).Cause != ""; got != c.want {
			t.Errorf("beside a spare with %s, the plan is given up: %t", name, got)
		}
	}
}

func TestPromotionNeedsEveryReport(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.CatchingUp, Plan: cell.Plan{Source: procA, Home: procB, Standby: procC}}
	all := []heard{
		{procA, msg.Report{Epoch: 9, LeaseOver: true}},
		{procB, msg.Report{Epoch: 9, Marked: true, Last: mark(9, 21)}},
		{procC, msg.Report{Epoch: 9, Marked: true, Last: mark(9, 21)}},
	}
	if marker, ok := CaughtUp(having(all...), r); !ok || marker != mark(9, 21) {
		t.Fatalf("caughtUp = %v, %t", marker, ok)
	}
	for i := range all {
		for j, spoil := range []func(*heard){
			func(h *heard) { h.Marked, h.LeaseOver = false, false },
			func(h *heard) { h.Epoch-- },
			func(h *heard) { h.from = restarted(h.from) },
		} {
			spoiled := slices.Clone(all)
			spoil(&spoiled[i])
			if _, ok := CaughtUp(having(spoiled...), r); ok {
				t.Errorf("promoted with flaw %d in the report of store %d", j, all[i].from.Store)
			}
		}
	}
}

func TestAPromotionWaitsOutNoLeaseOnceBothOfThePairHaveSealed(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.CatchingUp, Home: procA, Standby: procB, Plan: cell.Plan{Source: procA, Home: procA, Standby: procC}}
	marked := msg.Report{Epoch: 9, Marked: true, Last: mark(9, 21)}
	for name, c := range map[string]struct {
		standby heard
		want    bool
	}{
		"sealed":          {heard{procB, msg.Report{Epoch: 9}}, true},
		"still serving":   {heard{procB, msg.Report{Epoch: 7}}, false},
		"another process": {heard{restarted(procB), msg.Report{Epoch: 9}}, false},
	} {
		if _, ok := CaughtUp(having(heard{procA, marked}, heard{procC, marked}, c.standby), r); ok != c.want {
			t.Errorf("with the old standby %s, promoted is %t", name, ok)
		}
	}
}

func TestBase(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Serving, Marker: mark(6, 10)}
	for heard, want := range map[cell.Mark]cell.Position{{}: 10, mark(8, 7): 10, mark(9, 25): 25, mark(5, 99): 10} {
		if got := isolated(r, heard).Base; got != want {
			t.Errorf("having heard %v, base is %d, want %d", heard, got, want)
		}
	}
	r.State, r.Base = cell.Open, 4
	if got := isolated(r, mark(9, 25)).Base; got != 4 {
		t.Errorf("base moved to %d before the cell served", got)
	}
	r.State, r.Base = cell.CatchingUp, 12
	if got := isolated(r, mark(9, 25)).Base; got != 25 {
		t.Errorf("base is %d, though the pair that served last is still the pair", got)
	}
}

func TestStoppedForceLeavesNoFloorFromAnotherBranch(t *testing.T) {
	r := cell.Record{Epoch: 13, State: cell.Isolated, Home: procA, Standby: procB, Marker: mark(9, 4), Base: 5, Forced: 9, Kept: mark(5, 3)}
	givenUp := mark(5, 23)
	r = Unforced(isolated(Forced(r, cell.Plan{Source: procC, Home: procC, Standby: procB}, givenUp), cell.Mark{}))
	a, whole := restarted(procA), msg.Report{Epoch: r.Epoch, Last: mark(12, 5)}
	if got := LogSources(having(heard{a, whole}, heard{restarted(procB), whole}), r); !slices.Contains(got, a) {
		t.Errorf("with the base at %d, the log sources of two whole disks are %v", r.Base, got)
	}
}

// The forced plan has cut the standby's log back to the spare's before it was stopped.
func TestAMemberThatJoinedAStoppedForceIsNoLogSource(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Marker: mark(4, 10)}
	kept := mark(6, 15)
	r = Unforced(isolated(Forced(r, cell.Plan{Source: procC, Home: procC, Standby: procB}, kept), cell.Mark{}))
	shortened := heard{procB, msg.Report{Epoch: r.Epoch, Complete: true, Last: kept}}
	if got := LogSources(having(shortened), r); got != nil {
		t.Errorf("without the home, the log sources are %v", got)
	}
	whole := heard{procA, msg.Report{Epoch: r.Epoch, Complete: true, Last: mark(6, 20)}}
	if got := LogSources(having(shortened, whole), r); !slices.Equal(got, []cell.Proc{procA}) {
		t.Errorf("the log sources are %v, want only the home, which took no part", got)
	}
}

func TestTheStartOfASparesTailIsPartOfTheFloor(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Spare: procC.Store, Marker: mark(4, 10)}
	old, tail := msg.Report{Epoch: 9, Complete: true, Last: mark(6, 20)}, msg.Report{Epoch: 9, Beneath: mark(6, 25), Last: mark(6, 30)}
	if got := LogSources(having(heard{restarted(procA), old}, heard{restarted(procB), old}, heard{procC, tail}), r); got != nil {
		t.Errorf("%v may serve, though they end beneath what the spare knows to be committed", got)
	}
}

// apply adds a step of cell 0 to a command, and commits it.
func apply(t *testing.T, state *meta.State, cmd meta.Command, cause meta.Cause, records ...cell.Record) {
	t.Helper()
	cmd.Steps = []meta.Step{meta.NewStep(state.Record(0), meta.Reason{Cause: cause}, records...)}
	if changed, err := state.Apply(cmd.Encode()); err != nil || changed == nil {
		t.Fatalf("the step to %+v was not taken: %v", records, err)
	}
}

func TestACopyThatHasAllOfASkippedTailIsALogSourceToo(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Marker: mark(6, 20), Base: 5}
	for name, spoil := range map[string]func(tail, heir *msg.Report){
		"":                                func(_, _ *msg.Report) {},
		"the tail's promise still runs":   func(tail, _ *msg.Report) { tail.LeaseOver = false },
		"the tail has not sealed":         func(tail, _ *msg.Report) { tail.Epoch-- },
		"the copy has not sealed":         func(_, heir *msg.Report) { heir.Epoch-- },
		"it lacks the last entry":         func(_, heir *msg.Report) { heir.Last.Position-- },
		"a failed plan's marker is there": func(_, heir *msg.Report) { heir.Last = mark(8, 30) },
	} {
		tail := msg.Report{Epoch: 9, Beneath: mark(4, 19), Last: mark(6, 30), LeaseOver: true}
		heir := msg.Report{Epoch: 9, Beneath: mark(2, 5), Last: mark(6, 30)}
		spoil(&tail, &heir)
		if got := LogSources(having(heard{procB, tail}, heard{procC, heir}), r); slices.Contains(got, procC) != (name == "") {
			t.Errorf("%q: the log sources are %v", name, got)
		}
	}
}

func TestHoldersLastUntilTheCellServes(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Serving, Home: procA, Standby: procB, Marker: mark(6, 10)}
	r = Promoted(CatchingUp(isolated(r, cell.Mark{}), cell.Plan{Source: procA, Home: procA, Standby: procC}), mark(11, 20), 0)
	next := func(r cell.Record) cell.StoreSet {
		return CatchingUp(isolated(Successor(r, cell.Open), cell.Mark{}), cell.Plan{}).Holders
	}
	if h := next(r); !h.MayHave(procB.Store) || h.MayHave(procC.Store+1) || Serving(Successor(r, cell.Open)).Holders != 0 {
		t.Errorf("the holders are %b, and then %b", h, Serving(r).Holders)
	}
	r.Holders = 0
	if next(r) != cell.AllStores {
		t.Error("after a promotion by an earlier release, some store may skip")
	}
}

func TestAHolderIsReleasedOnlyOnceThePairHasAllOfItsTail(t *testing.T) {
	holders := cell.StoreSet(0).With(procA.Store).With(procC.Store)
	r := cell.Record{Epoch: 13, State: cell.Open, Home: procA, Standby: procB, Marker: mark(11, 40), Base: 10, Holders: holders}
	home := heard{procA, msg.Report{Epoch: 13, Complete: true, Applied: mark(13, 50), Last: mark(13, 50)}}
	standby := func(p cell.Proc, beneath, last cell.Mark) heard {
		return heard{p, msg.Report{Epoch: 13, Beneath: beneath, Last: last}}
	}
	tail, level := msg.Report{Beneath: mark(5, 10), Last: mark(9, 30)}, standby(procB, mark(5, 10), mark(13, 50))
	for _, c := range []struct {
		name     string
		standby  heard
		holder   msg.Report
		released bool
	}{
		{"both have its tail", level, tail, true},
		{"the standby has skipped some", standby(procB, mark(7, 11), mark(13, 50)), tail, false},
		{"the standby has restarted", standby(restarted(procB), mark(5, 10), mark(13, 50)), tail, false},
		{"the standby's report predates the pair", standby(procB, mark(5, 10), mark(5, 10)), tail, false},
		{"it has log that the pair may trim", standby(procB, mark(5, 9), mark(13, 50)), msg.Report{Beneath: mark(5, 9), Last: tail.Last}, false},
		{"it is complete", level, msg.Report{Complete: true, Applied: tail.Beneath, Beneath: tail.Beneath, Last: tail.Last}, false},
	} {
		got := Isolate(having(home, c.standby, heard{procC, c.holder}), r).Holders
		if got.MayHave(procC.Store) == c.released || !got.MayHave(procA.Store) {
			t.Errorf("%s: the holders are %b", c.name, got)
		}
	}
}

func TestThreeRestartedMembersMustAllReport(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.Isolated, Home: procA, Standby: procB, Second: procC, Marker: mark(4, 10)}
	at := func(p cell.Proc, last cell.Position) heard {
		return heard{p, msg.Report{Epoch: 9, Last: mark(6, last)}}
	}
	a, b, c := restarted(procA), restarted(procB), restarted(procC)
	if got := LogSources(having(at(a, 15), at(b, 15)), r); got != nil {
		t.Errorf("two old disks give %v", got)
	}
	if got := LogSources(having(at(a, 15), at(b, 15), at(c, 20)), r); !slices.Equal(got, []cell.Proc{c}) {
		t.Errorf("three reports give %v", got)
	}
	if got := LogSources(having(at(procC, 20)), r); !slices.Equal(got, []cell.Proc{procC}) {
		t.Errorf("a verified second standby alone gives %v", got)
	}
}

func TestAPromotionNeedsTheSecondStandbysMarkerAndSeal(t *testing.T) {
	r := cell.Record{Epoch: 9, State: cell.CatchingUp, Home: procA, Standby: procB, Second: procC}
	marked := func(p cell.Proc) heard { return heard{p, msg.Report{Epoch: 9, Marked: true, Last: mark(9, 20)}} }
	sealed := heard{procC, msg.Report{Epoch: 9}}
	for _, c := range []struct {
		name   string
		second cell.Proc
		heard  []heard
		want   bool
	}{
		{"a next second standby with no marker", procC, []heard{marked(procA), marked(procB), sealed}, false},
		{"with it", procC, []heard{marked(procA), marked(procB), marked(procC)}, true},
		{"an old one that may still read", cell.Proc{}, []heard{marked(procA), marked(procB)}, false},
		{"once it has sealed", cell.Proc{}, []heard{marked(procA), marked(procB), sealed}, true},
	} {
		r.Plan = cell.Plan{Source: procA, Home: procA, Standby: procB, Second: c.second}
		if _, got := CaughtUp(having(c.heard...), r); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}
