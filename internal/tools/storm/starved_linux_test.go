package storm_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// starve leaves a process a seventieth of a busy loop's share of the slow core.
func (r *rig) starve(pid int) {
	const least = 19
	r.pin(pid, r.slow)
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, least), 0) // Not every kernel shares by session.
	threads, err := procfs.AllThreads(pid)
	r.must(err)
	for _, t := range threads {
		_ = unix.Setpriority(unix.PRIO_PROCESS, t.PID, least) // It may have ended.
	}
}

// expectWritesBesideAStarvedStore leaves one store 0.5% of a core in a storm, and loses a site at that moment, if one is named.
func expectWritesBesideAStarvedStore(t *testing.T, lost string) {
	r := newRig(t, shape{workload: load.Transfers, slow: func(lab.Node) bool { return false }, busyLoops: 3})
	r.callFrom("a", "b", "c", "d")
	var pid int
	for _, n := range r.Info.Nodes {
		if n.Name == "store-a1" {
			pid = n.PID
		}
	}
	o := r.traffic
	o.Rate, o.Duration, o.Storm, o.ProbeEvery = 4000, lead+33*second, 5, second
	r.run(o, func(at time.Duration) {
		if at != lead {
			return
		}
		r.starve(pid)
		if lost != "" {
			_, err := r.Cut("cut", lost)
			r.must(err)
		}
	})
	r.pin(pid, r.fast)
	if lost != "" {
		_, err := r.Heal()
		r.must(err)
	}
	gap := r.check().LongestGap
	t.Logf("the longest gap was %v", gap.Length)
	if gap.Length > 30*second {
		t.Errorf("cell %d took no write for over 30 s", gap.Cell)
	}
}

func TestEveryCellTakesWritesBesideABadlyStarvedStore(t *testing.T) {
	long.Test(t)
	expectWritesBesideAStarvedStore(t, "")
}

// The starved store then has the only sure log of some cells. See journal/overtaxed-stores.md.
func TestAStarvedStoreHandsOverTheCellsWhosePartnerIsLost(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `took no write for over 30 s`) {
		return
	}
	expectWritesBesideAStarvedStore(t, "e")
}
