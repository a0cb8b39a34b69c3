// Package cores shares a machine among the packages of one go test.
//
// That runs as many packages as there are cores, and as many tests again in each. Labs then starve each other,
// or are starved by a package that only computes: members lose their leader, and sound stores are taken for dead.
package cores

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// perShare leaves a lab's test, and other packages' tests, as much as the lab takes when it is idle.
const perShare = 2

// Take waits for a share of the cores, which is enough for one lab.
func Take() (release func(), err error) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		for slot := range max(runtime.NumCPU()/perShare, 1) {
			// The packages of one run have the same parent process.
			path := filepath.Join(os.TempDir(), fmt.Sprintf("cellgate-test-%d-%d.lock", os.Getppid(), slot))
			lock, err := os.OpenFile(path, os.O_CREATE, 0o600)
			if err != nil {
				return nil, err
			}
			if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
				return func() { _, _ = os.Remove(path), lock.Close() }, nil
			}
			_ = lock.Close()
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
