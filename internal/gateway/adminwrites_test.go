package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestATallyIsRepeatedForAnHourAndDoesNotOverflow(t *testing.T) {
	var w adminWrites
	now, huge := time.Now(), msg.Tally{Endpoint: "POST /import", From: 60, Requests: 1, Amount: math.MaxUint64 - 1}
	if !w.add(now, huge) || w.add(now, huge) {
		t.Error("only the first of a minute is to be logged")
	}
	if got := w.recent(now.Add(repeatTallies)); len(got) != 1 || got[0].Requests != 2 || got[0].Amount != math.MaxUint64 {
		t.Errorf("the tallies are %+v", got)
	}
	if got := w.recent(now.Add(repeatTallies + time.Second)); len(got) != 0 {
		t.Errorf("an hour later they are %+v", got)
	}
}

func TestARestartedGatewayBeginsATallyOfItsOwn(t *testing.T) {
	w := adminWrites{started: time.Unix(67, 0)}
	for now, want := range map[int64]int64{67: 67, 119: 67, 120: 120, 130: 120, 5: 0} {
		if got := w.from(time.Unix(now, 0)); got != want {
			t.Errorf("a write at %d is counted from %d, not %d", now, got, want)
		}
	}
}
