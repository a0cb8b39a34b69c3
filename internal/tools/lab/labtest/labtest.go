// Package labtest gives tests the cellgate program and a running lab.
package labtest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// build builds the program once for each test binary. The folder outlives every
// test, so it is left to Main.
var (
	folder string
	build  = sync.OnceValues(func() (string, error) {
		path := filepath.Join(folder, "cellgate")
		out, err := exec.Command("go", "build", "-o", path, "github.com/ferrowise/cellgate/cmd/cellgate").CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("build cellgate: %w\n%s", err, out)
		}
		return path, nil
	})
)

// Main runs a package's tests. A package that uses this one needs:
//
//	func TestMain(m *testing.M) { labtest.Main(m) }
func Main(m *testing.M) {
	var err error
	folder, err = os.MkdirTemp("", "cellgate-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(folder) }()
	m.Run()
}

// Binary returns the path of the cellgate program. A test that needs it starts processes, and so is a long one.
func Binary(t testing.TB) string {
	t.Helper()
	long.Processes(t)
	if folder == "" {
		t.Fatal("this package's TestMain must call labtest.Main")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Dir returns an empty folder for a lab. Any lab in it is taken down when the test ends.
func Dir(t testing.TB) string {
	t.Helper()
	Reserve(t)
	dir := t.TempDir()
	t.Cleanup(func() {
		if l, err := lab.Open(dir); err == nil {
			if t.Failed() {
				showFaults(t, l)
			}
			if err := l.Down(); err != nil {
				t.Error(err)
			}
		}
	})
	return dir
}

// Up starts a lab that lasts as long as the test. By default it has one store
// and one gateway in each site, on any machine.
func Up(t testing.TB, options lab.Options) *lab.Lab {
	t.Helper()
	options.Binary, options.Tethered = Binary(t), true
	options.Stores, options.Gateways = cmp.Or(options.Stores, 1), cmp.Or(options.Gateways, 1)
	l, err := lab.Up(t.Context(), Dir(t), options)
	if err != nil {
		t.Fatal(err)
	}
	return l
}
