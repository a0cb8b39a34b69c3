package labtest

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// maxFaultLines bounds what follows a failure.
const maxFaultLines = 40

var faultLine = regexp.MustCompile(`"level":"ERROR"|"msg":"(store's health changed|site is dead|new leader)"|^panic:|^fatal error:`)

// showFaults follows a failure with the last faults that the nodes have logged, among which may be one that the test did not ask for.
func showFaults(t testing.TB, l *lab.Lab) {
	info, _ := l.Info() // A lab that never came up has no logs.
	var lines []string
	for _, n := range info.Nodes {
		log, _ := os.ReadFile(n.Log)
		for line := range strings.Lines(string(log)) {
			if faultLine.MatchString(line) {
				lines = append(lines, strings.TrimSpace(line[:min(len(line), 240)]))
			}
		}
	}
	slices.Sort(lines) // Each begins with its time.
	t.Logf("the nodes' last faults:\n%s", strings.Join(lines[max(len(lines)-maxFaultLines, 0):], "\n"))
}
