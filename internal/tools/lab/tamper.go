package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// ErrCannotTamper means that this machine does not let the lab change a node's system calls.
var ErrCannotTamper = errors.New("tampering with system calls needs Linux, and a strace that may attach to a node")

// SyncCalls are the system calls that wait for a disk.
const SyncCalls = "fsync,fdatasync"

// Delay is the injection that adds a time to each call.
func Delay(by time.Duration) string { return fmt.Sprint("delay_enter=", by.Microseconds()) }

// Tamper attaches strace to a node, to change what some system calls do, until mend is called or the node exits.
// The injection is in strace's words. The node's other calls become slower too.
func (l *Lab) Tamper(ctx context.Context, name, calls, injection string) (mend func(), err error) {
	node := l.process(name)
	pid, err := node.pid()
	if pid == 0 {
		return func() {}, err
	}
	var complaint bytes.Buffer
	strace := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", os.DevNull,
		"-e", "trace="+calls, "-e", "inject="+calls+":"+injection, "-p", strconv.Itoa(pid))
	strace.Stderr = &complaint
	if err := strace.Start(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCannotTamper, err)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = strace.Wait() // Its status is the signal that ended it.
	}()
	mend = func() {
		_ = strace.Process.Signal(syscall.SIGTERM) // It ends by itself if the node does.
		<-ended
	}
	runs := func() bool { return l.Machine().PID(name) == pid }
	for !traced(pid) && runs() {
		select {
		case <-ended:
			if runs() && complaint.Len() > 0 {
				return nil, fmt.Errorf("%w: %s", ErrCannotTamper, bytes.TrimSpace(complaint.Bytes()))
			}
			return mend, nil
		case <-time.After(pollInterval):
		}
	}
	return mend, nil
}
