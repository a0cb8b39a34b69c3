package command

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

func TestABackupWithNoCutInItsRetentionShowsNoRangeOfTimes(t *testing.T) {
	var out strings.Builder
	printKept(&out, &admin.KeptCuts{CheckedAt: time.Date(2027, 1, 31, 9, 30, 0, 0, time.UTC)})
	if want := "kept cuts\tnone was within the retention at 2027-01-31T09:30:00.000000Z\n"; out.String() != want {
		t.Errorf("got %q, want %q", &out, want)
	}
}
