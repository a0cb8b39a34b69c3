package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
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
