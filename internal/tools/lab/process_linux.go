package lab

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
)

// frozen reports whether every thread of a process has stopped.
func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		stat, err := os.ReadFile(path)
		// The state follows the program's name, which is in brackets.
		state := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
		if err == nil && len(state) > 0 && !bytes.ContainsAny(state[:1], "TtZX") {
			return false
		}
	}
	return true
}

// traced reports whether a tracer has attached to every thread of a process.
func traced(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range threads {
		if status, _ := os.ReadFile(path); bytes.Contains(status, []byte("TracerPid:\t0\n")) {
			return false
		}
	}
	return len(threads) > 0
}

// parent runs functions on a thread that lasts as long as the process. Linux
// sends the death signal when the thread that forked ends, and Go may end any
// other thread.
var parent = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// startTethered starts a command that is killed when this process ends.
func startTethered(cmd *exec.Cmd) error {
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	result := make(chan error)
	parent() <- func() { result <- cmd.Start() }
	return <-result
}
