package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestPostponement(t *testing.T) {
	const quick, late = lateAnswer / 2, 2 * lateAnswer
	const calm, busy = admission.Calm, admission.Busy
	type spell struct {
		lasts      time.Duration
		pressure   admission.Pressure
		moving     int
		answerTime time.Duration
	}
	for name, c := range map[string]struct {
		spells []spell
		want   replica.Postponement
	}{
		"a store with time to spare postpones nothing": {[]spell{{time.Second, calm, 100, late}}, replica.Postponement{}},
		"nor do planned moves":                         {[]spell{{time.Second, busy, 4, quick}}, replica.Postponement{}},
		"a lasting overload gets only so much":         {[]spell{{time.Minute, busy, 0, late}}, replica.Postponement{Age: maxPostponement}},
		"a failover then gets more": {
			[]spell{{time.Minute, busy, 0, late}, {hurryTime, busy, 100, late}}, replica.Postponement{Age: maxPostponement + hurryTime, All: true},
		},
		"endless failovers do not stop transfers": {
			[]spell{{time.Minute, busy, 100, late}}, replica.Postponement{Age: maxPostponement + failoverPostponement},
		},
		"a busy store catches up": {[]spell{{time.Minute, busy, 0, late}, {7 * time.Second, busy, 0, quick}}, replica.Postponement{}},
	} {
		var p postponer
		var now time.Duration
		for _, s := range c.spells {
			for end := now + s.lasts; now < end; {
				now += replica.TickInterval
				p.step(now, s.pressure, s.moving, admission.Pace{AnswerTime: s.answerTime, Rush: 1})
			}
		}
		if got := p.get(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestARushPostponesNoMoreTransfersThanAUsualLoad(t *testing.T) {
	var p postponer
	var now time.Duration
	for _, c := range []struct {
		rush float64
		want time.Duration
	}{{3, maxPostponement / 3}, {1, maxPostponement}, {3, maxPostponement}, {0, slumpPostponement}} {
		for end := now + 5*time.Second; now < end; now += replica.TickInterval {
			p.step(now, admission.Full, 0, admission.Pace{AnswerTime: lateAnswer, Rush: c.rush, Overloaded: true})
		}
		if got := p.get().Age; got != c.want {
			t.Errorf("at %v times the usual rate, transfers wait %v, want %v", c.rush, got, c.want)
		}
	}
}
