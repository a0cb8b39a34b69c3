package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAHoldNeverSilentlyEndsAnother(t *testing.T) {
	s := &script{t: t}
	for _, line := range []string{"new stores=1", "run 3s", "ask hold reason=network for=8h failover"} {
		s.do(strings.Fields(line))
	}
	for _, tc := range []struct {
		by            string
		lasts         time.Duration
		failover, may bool
	}{{"bo", time.Second, true, false}, {"bo", 9 * time.Hour, false, false}, {"bo", 9 * time.Hour, true, true}, {"ann", time.Second, false, true}} {
		req := failover.Request{Op: failover.OpHold, By: tc.by, Reason: "a look", For: tc.lasts, Failover: tc.failover}
		change, err := s.coordinators[s.leader].Change(s.now, s.wall(), s.state, req)
		if (err == nil) != tc.may || tc.may && !strings.Contains(change.Warnings[0], "replaces the hold by ann") {
			t.Errorf("%+v: %q, %v", tc, change.Warnings, err)
		}
	}
}

// A rollout that is killed leaves its holds, and nobody to end those of cells that then lose a store.
func TestARolloutsHoldKeepsACellAwayAndLetsItReplaceALostCopy(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, a1 := afterCut(t)
	const heldByAnn = cell.ID(0)
	for _, req := range []failover.Request{{Site: "a", By: failover.RolloutPrefix + "X by bo"}, {Cell: new(heldByAnn), By: "ann"}} {
		req.Op, req.Reason, req.For = failover.OpHold, "a trial", time.Hour
		if err := s.try(req); err != nil {
			t.Fatal(err)
		}
	}
	lost := s.state.Record(heldByAnn).Home.Store
	s.lines("run 5s", "kill "+s.name(lost), "run 110s")
	for _, r := range s.state.Records() {
		if r.State != cell.Serving || r.Home.Store == a1.ID || (r.Spare == lost || r.Spare == 0) != (r.Cell == heldByAnn) {
			t.Errorf("cell %d is %v on %s, with the spare %s", r.Cell, r.State, s.name(r.Home.Store), s.name(r.Spare))
		}
	}
}
