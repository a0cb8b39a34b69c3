package command

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

func TestEventsAreNeverLeftOutSilently(t *testing.T) {
	for name, tc := range map[string]struct {
		filter   eventFilter
		firstSeq uint64
		shown    int
		says     string
	}{
		"all":                 {eventFilter{since: 2 * time.Hour}, 1, 60, ""},
		"over the limit":      {eventFilter{last: 50}, 1, 50, "the last 50 of 60"},
		"older than is kept":  {eventFilter{since: 2 * time.Hour}, 9000, 60, "no longer kept"},
		"within what is kept": {eventFilter{since: 630 * time.Second}, 9000, 10, ""},
	} {
		events := make([]admin.Event, 60)
		for i := range events {
			events[i] = admin.Event{Seq: tc.firstSeq + uint64(i), Time: time.Now().Add(time.Duration(i-60) * time.Minute)}
		}
		if shown, says := tc.filter.apply(events); len(shown) != tc.shown || !strings.Contains(says, tc.says) || says != "" && tc.says == "" {
			t.Errorf("%s: %d are shown, and it says %q", name, len(shown), says)
		}
	}
}
