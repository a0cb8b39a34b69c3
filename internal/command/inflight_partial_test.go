package command

import (
	"strings"
	"testing"
)

// With --at, the export would be of the last sound cut, which has other transfers in flight.
func TestAPartialRestoreNamesTheExportOfItsOwnCut(t *testing.T) {
	var out strings.Builder
	(&flights{Count: 1, Table: "in-flight"}).print(&out, cutTaken{Lost: []int{7}}, "")
	if !strings.Contains(out.String(), "`export in-flight --from URL --partial --format jsonl`") {
		t.Error(out.String())
	}
}

func TestARestoreNamesTheKeyThatItsExportNeeds(t *testing.T) {
	var out strings.Builder
	(&flights{Count: 1, Table: "in-flight"}).print(&out, cutTaken{}, "/etc/cellgate/archive.key")
	if !strings.Contains(out.String(), " --archive-key /etc/cellgate/archive.key ") {
		t.Error(out.String())
	}
}
