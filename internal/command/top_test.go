package command

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

func TestAnIDCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	printTop(&out, busiest{Top: admin.Top{Payees: []admin.Rate{{Name: "zoë\x1b[2J\n9\t\u009b\u202e\xff", PerSecond: 4}}}}, nil)
	if want := `"zoë\x1b[2J\n9\t\u009b\u202e\xff"` + "\n"; !strings.Contains(out.String(), want) {
		t.Errorf("%q lacks %q", out.String(), want)
	}
}
