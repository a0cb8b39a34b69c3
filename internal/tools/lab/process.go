package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

const (
	// pollInterval is how often a wait for a process looks again.
	pollInterval = 2 * time.Millisecond
	// signalPatience is how long SIGKILL or SIGSTOP may take. A process takes
	// neither until its writes to disk have returned.
	signalPatience = 60 * time.Second
	// logTailBytes is how much of its log is quoted when a process fails.
	logTailBytes = 2000
)

// process is one of the lab's detached processes, running or not.
//
// It inherits a lock on its pid file, which the kernel drops when it dies. The
// pid counts only while that lock is held. So a zombie is down, and a pid that
// was reused, or copied with the folder, is never signalled.
type process struct {
	name, pidFile, log string
	tethered           bool
}

func (l *Lab) process(name string) process {
	return process{name, l.path("run", name+".pid"), l.path("logs", name+".log"), l.tethered}
}

// pid returns the process's id, or zero if it is down.
func (p process) pid() (int, error) {
	f, err := os.Open(p.pidFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer func() { _ = f.Close() }()
	if err := filelock.Flock(f, unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, filelock.ErrHeld) {
		return 0, err
	}
	text, err := io.ReadAll(f)
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(string(bytes.TrimSpace(text)))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("%s holds no pid", p.pidFile)
	}
	return pid, nil
}

func (p process) running() bool {
	pid, _ := p.pid()
	return pid != 0
}

// start runs a command in a session of its own, so that it outlives this
// process and its terminal. The caller holds the lab's lock.
func (p process) start(cmd *exec.Cmd) error {
	log, err := createIn(p.log, os.O_APPEND)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	// The pid file takes its name only when it is locked and filled in.
	life, err := createIn(p.pidFile+".new", os.O_TRUNC)
	if err != nil {
		return err
	}
	defer func() { _ = life.Close() }()
	if err := filelock.Flock(life, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w", life.Name(), err)
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{life}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	start := cmd.Start
	if p.tethered {
		start = func() error { return startTethered(cmd) }
	}
	if err := start(); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	go func() { _ = cmd.Wait() }() // A long-lived caller must not gather zombies.
	_, err = fmt.Fprintln(life, cmd.Process.Pid)
	if err == nil {
		err = os.Rename(life.Name(), p.pidFile)
	}
	if err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

func createIn(path string, flag int) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), folderMode); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, fileMode)
}

// failure describes a process that ended unasked, with the end of its log.
func (p process) failure() error {
	var tail []byte
	if f, err := os.Open(p.log); err == nil {
		_, _ = f.Seek(-logTailBytes, io.SeekEnd) // A shorter log is read whole.
		tail, _ = io.ReadAll(f)
		_ = f.Close()
	}
	return fmt.Errorf("%s has exited; %s ends:\n%s", p.name, p.log, bytes.TrimSpace(tail))
}

// group is processes that are signalled together.
type group []process

func (l *Lab) group(nodes []Node) group {
	g := make(group, len(nodes))
	for i, n := range nodes {
		g[i] = l.process(n.Name)
	}
	return g
}

// signal signals those that run. It looks all of them up first, so that a whole
// site fails within microseconds.
func (g group) signal(sig syscall.Signal) error {
	var pids []int
	var errs error
	for _, p := range g {
		pid, err := p.pid()
		errs = errors.Join(errs, err)
		if pid != 0 {
			pids = append(pids, pid)
		}
	}
	for _, pid := range pids {
		if err := unix.Kill(pid, sig); !errors.Is(err, unix.ESRCH) {
			errs = errors.Join(errs, err)
		}
	}
	return errs
}

// await waits until each process is down or, if settled is not nil, satisfies
// it. It returns those for which the time ran out.
func (g group) await(patience time.Duration, settled func(pid int) bool) group {
	deadline := time.Now().Add(patience)
	var late group
	for _, p := range g {
		for {
			if pid, _ := p.pid(); pid == 0 || settled != nil && settled(pid) {
				break
			}
			if time.Now().After(deadline) {
				late = append(late, p)
				break
			}
			time.Sleep(pollInterval)
		}
	}
	return late
}

// compel sends a signal that cannot be caught, and waits for its effect.
func (g group) compel(sig syscall.Signal, settled func(pid int) bool) error {
	err := g.signal(sig)
	if late := g.await(signalPatience, settled); len(late) > 0 {
		err = errors.Join(err, fmt.Errorf("%s has ignored %s for %v", late[0].name, unix.SignalName(sig), signalPatience))
	}
	return err
}

func (g group) kill() error { return g.compel(unix.SIGKILL, nil) }

// terminate asks the processes to end, paused ones too, and returns those that
// have not within the time.
func (g group) terminate(patience time.Duration) (group, error) {
	err := errors.Join(g.signal(unix.SIGTERM), g.signal(unix.SIGCONT))
	return g.await(patience, nil), err
}
