package watchdog

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// monitorVariable marks a monitor. Its standard input is its parent's crash report, and its next file the Board.
const monitorVariable, boardFile = "CELLGATE_MONITOR", 3

const (
	// maxReportBytes has the goroutine that crashed, which comes first.
	maxReportBytes = 256 << 10
	// A refused allocation of hugeBytes is the fault of the call that asked. A smaller one may only have come last.
	hugeBytes = 1 << 30
	// Go would spend seconds on the books of tens of terabytes, with every goroutine stopped, before it found that it could not
	// have them. The cell would have failed over by then. So a process may have only spareAddresses beyond a few times its memory.
	spareAddresses, addressesPerByte = 1 << 40, 4
)

// Monitor keeps a child process, of the same program and arguments, that sleeps until this one ends.
type Monitor struct {
	stop    context.CancelFunc
	keeping sync.WaitGroup
}

// StartMonitor starts one, which is to find IsMonitor true and call AwaitCrash. The process may count on so much memory.
func StartMonitor(b *Board, memoryBytes int64, log *slog.Logger) (*Monitor, error) {
	if err := limitAddressSpace(spareAddresses + addressesPerByte*uint64(memoryBytes)); err != nil {
		return nil, fmt.Errorf("limit the address space: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	child, err := startChild(ctx, b)
	if err != nil {
		stop()
		return nil, fmt.Errorf("start the crash monitor: %w", err)
	}
	m := &Monitor{stop: stop}
	m.keeping.Go(func() {
		for pause := time.Second; ; pause = min(2*pause, time.Hour) {
			if err == nil {
				err = child.Wait()
			}
			if !clock.Sleep(ctx, pause) {
				return
			}
			log.Warn("the crash monitor has ended, and is started again", "cause", err)
			child, err = startChild(ctx, b)
		}
	})
	return m, nil
}

// startChild starts one that is killed when ctx ends.
func startChild(ctx context.Context, b *Board) (*exec.Cmd, error) {
	program, err := runningProgram()
	if err != nil {
		return nil, err
	}
	report, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer report.Close()
	defer w.Close() // The runtime keeps a copy.
	if err := debug.SetCrashOutput(w, debug.CrashOptions{}); err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, program)
	child.Args, child.Env = os.Args, append(os.Environ(), monitorVariable+"=1", "NOTIFY_SOCKET=")
	child.Stdin, child.Stderr, child.ExtraFiles = report, os.Stderr, []*os.File{b.file}
	return child, child.Start()
}

// Stop ends it.
func (m *Monitor) Stop() {
	m.stop()
	m.keeping.Wait()
}

// IsMonitor reports whether this process is one.
func IsMonitor() bool { return os.Getenv(monitorVariable) != "" }

// AwaitCrash returns once the parent has ended, with the call that has killed it, or nil. A kill leaves no report, and blames nobody.
func AwaitCrash(describe quarantine.Describer) (*quarantine.Verdict, error) {
	parent := os.Getppid()
	report, err := io.ReadAll(io.LimitReader(os.Stdin, maxReportBytes))
	if err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	goroutine, cause, ranAway := readCrash(report)
	if err != nil || !ranAway {
		return nil, err
	}
	// Its files close one by one, and the caller needs its folder and its ports.
	for end := time.Now().Add(time.Second); os.Getppid() == parent && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	b, err := mapBoard(os.NewFile(boardFile, "board"))
	if err != nil {
		return nil, err
	}
	for i := range b.Len() {
		if h := b.counters(i); h.InCall() && !h.InStore() && b.Note(i).Goroutine == goroutine {
			call, _ := b.read(i, h.Calls)
			return new(call.convict(cause, describe).Verdict), nil
		}
	}
	return nil, nil
}

var (
	crashedGoroutine = regexp.MustCompile(`(?m)^goroutine (\d+) .*\[running.*\n(?:.+\n)*`)
	// The report begins after the runtime's message, so the frames must tell.
	overflowed = regexp.MustCompile(`(?m)^runtime\.throw\(.*\n.*\nruntime\.newstack\(`)
	allocation = regexp.MustCompile(`(?m)^runtime\.mallocgc\(0x([0-9a-f]+),`)
)

// readCrash reports whether a goroutine has crashed the process by running away. A signal, a bug of the store's own
// or memory that others have used up would only have found it at work.
func readCrash(report []byte) (goroutine uint64, _ quarantine.Cause, ranAway bool) {
	at := crashedGoroutine.FindSubmatchIndex(report)
	if at == nil {
		return 0, 0, false
	}
	goroutine, _ = strconv.ParseUint(string(report[at[2]:at[3]]), 10, 64)
	report = report[:at[1]]
	if overflowed.Match(report) {
		return goroutine, quarantine.Recursed, true
	}
	if asked := allocation.FindSubmatch(report); asked != nil && bytes.Contains(report, []byte("\nruntime.throw(")) {
		n, _ := strconv.ParseUint(string(asked[1]), 16, 64)
		return goroutine, quarantine.Allocated, n >= hugeBytes
	}
	return 0, 0, false
}
