// Package cores shares a machine among the packages of one go test.
//
// That runs as many packages as there are cores, and as many tests again in each. Labs then starve each other,
// or are starved by a package that only computes: members lose their leader, and sound stores are taken for dead.
package cores

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// perShare leaves a lab's test, and other packages' tests, as much as the lab takes when it is idle.
const perShare = 2

// Take waits for a share of the cores, which is enough for one lab.
func Take() (release func(), err error) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		for slot := range max(runtime.NumCPU()/perShare, 1) {
			// The packages of one run have the same parent process.
			path := filepath.Join(os.TempDir(), fmt.Sprintf("cellgate-test-%d-%d.lock", os.Getppid(), slot))
			switch lock, err := filelock.Try(path, os.O_CREATE); {
			case err == nil:
				return func() { _, _ = os.Remove(path), lock.Close() }, nil
			case !errors.Is(err, filelock.ErrHeld):
				return nil, err
			}
		}
	}
}

// Main is the TestMain of a package that keeps cores busy for minutes. On a small machine no lab runs beside it.
func Main(m *testing.M) {
	release, err := Take()
	if err != nil {
		panic(err)
	}
	defer release()
	m.Run()
}
