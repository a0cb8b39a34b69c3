package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestPostponement(t *testing.T) {
	const quick, late = lateAnswer / 2, 2 * lateAnswer
	type spell struct {
		lasts      time.Duration
		short      bool
		moving     int
		answerTime time.Duration
	}
	for name, c := range map[string]struct {
		spells []spell
		want   replica.Postponement
	}{
		"a store with time to spare postpones nothing": {[]spell{{time.Second, false, 100, late}}, replica.Postponement{}},
		"nor do planned moves":                         {[]spell{{time.Second, true, 4, quick}}, replica.Postponement{}},
		"a lasting overload gets only so much":         {[]spell{{time.Minute, true, 0, late}}, replica.Postponement{Age: maxPostponement}},
		"a failover then gets more": {
			[]spell{{time.Minute, true, 0, late}, {hurryTime, true, 100, late}}, replica.Postponement{Age: maxPostponement + hurryTime, All: true},
		},
		"endless failovers do not stop transfers": {
			[]spell{{time.Minute, true, 100, late}}, replica.Postponement{Age: maxPostponement + failoverPostponement},
		},
		"a busy store catches up": {[]spell{{time.Minute, true, 0, late}, {7 * time.Second, true, 0, quick}}, replica.Postponement{}},
	} {
		var p postponer
		var now time.Duration
		for _, s := range c.spells {
			for end := now + s.lasts; now < end; {
				now += replica.TickInterval
				if s.short {
					p.noteRound(now, now-2*lateRound)
				}
				p.step(now, s.moving, s.answerTime)
			}
		}
		if got := p.get(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
