package labtest

import (
	"strings"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/cores"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// reserved has the names of the top-level tests that have room for a lab.
var reserved sync.Map

// Reserve waits until the machine has room for another lab, and keeps it until the test ends.
// Up and Dir call it. It must come after t.Parallel.
func Reserve(t testing.TB) {
	t.Helper()
	long.Processes(t)
	name, _, _ := strings.Cut(t.Name(), "/")
	if _, has := reserved.LoadOrStore(name, true); has {
		return
	}
	t.Cleanup(func() { reserved.Delete(name) })
	release, err := cores.Take()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
}
