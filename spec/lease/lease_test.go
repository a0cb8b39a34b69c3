package lease

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/spec/explore"
)

// watches lists every choice of a reader and a log source, in sets of two and three, with subleases and without.
func watches(without rule) (all []watch) {
	for members := 2; members <= 3; members++ {
		for i := range members * members {
			w := watch{model: model{without: without, members: members}, reader: i / members, source: i % members}
			if w.reader != w.source {
				all = append(all, w)
			}
			if len(w.chain()) > 1 && w.reader != w.source {
				w.direct = true
				all = append(all, w)
			}
		}
	}
	return all
}

func leasesEnd(t *testing.T, without rule) bool {
	total := 0
	for _, w := range watches(without) {
		states, ok := explore.All(firstTimed(), w.steps, w.sound)
		if !ok {
			t.Logf("broken for %+v", w)
			return false
		}
		total += states
	}
	t.Log(total, "states")
	return true
}

func readsAreLinearizable(t *testing.T, without rule) bool {
	for _, m := range []model{{without, 2, 2, 1}, {without, 3, 2, 1}, {without, 2, 1, 2}} {
		states, ok := explore.All(m.firstCell(), m.readSteps, m.linearizable)
		t.Logf("%+v: %d states", m, states)
		if !ok {
			return false
		}
	}
	return true
}

func TestNoMemberReadsOnceTheNextSetMayCommit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if !leasesEnd(t, 0) {
		t.Error("a lease outlasts the promotion")
	}
}

func TestReadsAtAnyMemberAreLinearizable(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if !readsAreLinearizable(t, 0) {
		t.Error("a read goes backwards, or misses an acknowledged write")
	}
}

// Rules that let nobody read would pass the searches too.
func TestEveryMemberGetsToRead(t *testing.T) {
	for _, w := range watches(0) {
		if _, never := explore.All(firstTimed(), w.steps, func(s timed) bool { return !w.reads(s) }); never {
			t.Errorf("no lease for %+v", w)
		}
	}
	m := model{members: 2, writes: 1, plans: 1}
	_, never := explore.All(m.firstCell(), m.readSteps, func(c cell) bool {
		value, ok := m.read(&c, 2)
		return !ok || value == 0
	})
	if never {
		t.Error("a new standby never reads a write")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	long.Test(t)
	for name, r := range map[string]rule{
		"from-asking": fromAsking, "margin": margin, "home-promises": homePromises, "sublet-capped": subletCapped,
		"no-grant-sealed": noGrantSealed, "restart-waits": restartWaits,
		"all-give-back": allGiveBack, "give-back-boot": giveBackBoot,

		"standby-lease": standbyLease, "ends-at-seal": endsAtSeal, "grant-when-open": grantWhenOpen, "members-only": membersOnly,
		"each-ack": eachAck, "uncommitted-touches": uncommittedTouches, "unapplied-touches": unappliedTouches,
		"absent-touches": absentTouches, "told-applied": toldApplied, "marker-applied": markerApplied, "complete-reads": completeReads,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds := leasesEnd
			if r >= standbyLease {
				holds = readsAreLinearizable
			}
			if holds(t, r) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}
