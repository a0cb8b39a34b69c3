package labtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// coresPerLab leaves a lab's test, and other packages' tests, as much as the lab takes when it is idle.
const coresPerLab = 2

// reserved has the names of the top-level tests that have room for a lab.
var reserved sync.Map

// Reserve waits until the machine has room for another lab, and keeps it until the test ends.
// Up and Dir call it. It must come after t.Parallel.
//
// go test runs as many packages as there are cores, and as many tests again in each. So many labs
// starve each other: members lose their leader, and sound stores are taken for dead.
func Reserve(t testing.TB) {
	t.Helper()
	name, _, _ := strings.Cut(t.Name(), "/")
	if _, has := reserved.LoadOrStore(name, true); has {
		return
	}
	t.Cleanup(func() { reserved.Delete(name) })
	for ; ; time.Sleep(50 * time.Millisecond) {
		for slot := range max(runtime.NumCPU()/coresPerLab, 1) {
			// The packages of one run have the same parent process.
			path := filepath.Join(os.TempDir(), fmt.Sprintf("cellgate-test-%d-%d.lock", os.Getppid(), slot))
			lock, err := os.OpenFile(path, os.O_CREATE, 0o600)
			if err != nil {
				t.Fatal(err)
			}
			if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
				t.Cleanup(func() { _, _ = os.Remove(path), lock.Close() })
				return
			}
			_ = lock.Close()
		}
	}
}
