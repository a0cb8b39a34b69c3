package clock

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

// Knob reads a duration from the environment.
func Knob(n string, d time.Duration) time.Duration {
	if v, err := time.ParseDuration(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

// With DOZE set, a node runs on one thread, which sleeps out the rest of each such period deaf to its sockets.
func init() {
	d := Knob("DOZE", 0)
	if d == 0 || len(os.Args) < 2 || (os.Args[1] != "gateway" && os.Args[1] != "store" && os.Args[1] != "load") {
		return
	}
	runtime.GOMAXPROCS(1)
	r, w, _ := os.Pipe()
	wf := w.Fd()
	rc, _ := r.SyscallConn()
	b := make([]byte, 8)
	go func() {
		defer w.Close()
		for {
			t := time.Now()
			first := true
			rc.Read(func(fd uintptr) bool {
				if first {
					first = false
					syscall.RawSyscall(syscall.SYS_WRITE, wf, uintptr(unsafe.Pointer(&b[0])), 1)
					return false
				}
				syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&b[0])), 8)
				return true
			})
			runtime.Gosched()
			runtime.Gosched()
			runtime.Gosched()
			if left := d - time.Since(t); left > 0 {
				ts := syscall.NsecToTimespec(int64(left))
				syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
			}
		}
	}()
}
