package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAStarvedStoreIsFoundWhileAnotherIsOnProbation(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `d1 was starved and kept its cells`) {
		return
	}
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 6s")
	for _, name := range []string{"c1", "d1"} {
		if got := s.lines("load "+name+" late=600ms cpu=20ms work=100 shedding", "run 8s"); !strings.Contains(got, "isolated (store_slow)") {
			t.Fatalf("%s was starved and kept its cells:\n%s", name, got)
		}
		s.lines("load "+name, "run 6s")
	}
}

// The loops of both stores have stopped. Only their tickers run, and repeat the last reports.
func TestReportsThatNoLoopRenewsVouchForNothing(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `still counts as serving`) {
		return
	}
	c := newCluster(t, 1)
	c.run(6 * time.Second)
	was := c.state.Record(0)
	pair := [...]*puppet{c.store(was.Home.Store), c.store(was.Standby.Store)}
	last := [...]msg.Report{c.report(pair[0], 0), c.report(pair[1], 0)}
	if was.State != cell.Serving {
		t.Fatalf("the cell begins %v", was.State)
	}
	for range 30 * time.Second / tick {
		for i, s := range pair {
			s.down = true
			s.seq++
			beat := &msg.Beat{Boot: s.boot, Seq: s.seq, Paired: true, Load: s.load, Reserved: s.reserved, Reports: last[i : i+1]}
			beat.Load.At = c.now + time.Duration(s.ID)*time.Hour
			for _, b := range c.coordinators {
				b.HearBeat(c.now, s.ID, beat)
			}
		}
		c.run(tick)
	}
	if r := c.state.Record(0); r.State == cell.Serving && r.Home == was.Home && r.Standby == was.Standby {
		t.Error("after 30 s in which its pair did nothing, the cell still counts as serving")
	}
}
