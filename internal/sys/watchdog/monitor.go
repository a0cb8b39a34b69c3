package watchdog

import (
	"bufio"
	"bytes"
	"context"
	"errors"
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

// monitorVariable marks a monitor. Its standard input is its parent's crash report, and its next files are the Board and its briefings.
const monitorVariable, boardFile, briefingsFile = "CELLGATE_MONITOR", 3, 4

const (
	// maxReportBytes has the goroutine that crashed, which comes first.
	maxReportBytes = 256 << 10
	// A refused allocation of hugeBytes is the fault of the call that asked. A smaller one may only have come last.
	hugeBytes = 1 << 30
	// Go would spend seconds on the books of tens of terabytes, with every goroutine stopped, before it found that it could not
	// have them. The cell would have failed over by then. So a process may have only spareAddresses beyond a few times its memory.
	spareAddresses, addressesPerByte = 1 << 40, 4
)

// Monitor keeps a child process, of the same program and arguments, that waits for this one to crash.
type Monitor struct {
	stop    context.CancelFunc
	keeping sync.WaitGroup
}

// StartMonitor starts one, which is to find IsMonitor true and call AwaitCrash. The process may count on so much memory.
// Each child is given a writer for brief, which lasts until ctx ends, and finds what that writes in Briefings.
func StartMonitor(b *Board, memoryBytes int64, log *slog.Logger, brief func(ctx context.Context, to io.Writer)) (*Monitor, error) {
	if err := limitAddressSpace(spareAddresses + addressesPerByte*uint64(memoryBytes)); err != nil {
		return nil, fmt.Errorf("limit the address space: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	wait, err := startChild(ctx, b, brief)
	if err != nil {
		stop()
		return nil, fmt.Errorf("start the crash monitor: %w", err)
	}
	m := &Monitor{stop: stop}
	m.keeping.Go(func() {
		for pause := time.Second; ; pause = min(2*pause, time.Hour) {
			if err == nil {
				err = wait()
			}
			if !clock.Sleep(ctx, pause) {
				return
			}
			log.Warn("the crash monitor has ended, and is started again", "cause", err)
			wait, err = startChild(ctx, b, brief)
		}
	})
	return m, nil
}

// startChild starts one that is killed when ctx ends.
func startChild(ctx context.Context, b *Board, brief func(context.Context, io.Writer)) (wait func() error, _ error) {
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
	briefings, toChild, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer briefings.Close()
	child := exec.CommandContext(ctx, program)
	child.Args, child.Env = os.Args, append(os.Environ(), monitorVariable+"=1", "NOTIFY_SOCKET=")
	child.Stdin, child.Stderr, child.ExtraFiles = report, os.Stderr, []*os.File{b.file, briefings}
	if err := child.Start(); err != nil {
		return nil, errors.Join(err, toChild.Close())
	}
	ctx, ended := context.WithCancel(ctx)
	var briefing sync.WaitGroup
	briefing.Go(func() { brief(ctx, toChild) })
	return func() error {
		err := child.Wait()
		ended()
		briefing.Wait()
		return errors.Join(err, toChild.Close())
	}, nil
}

// Stop ends it.
func (m *Monitor) Stop() {
	m.stop()
	m.keeping.Wait()
}

// IsMonitor reports whether this process is one.
func IsMonitor() bool { return os.Getenv(monitorVariable) != "" }

// Briefings returns what a monitor's parent writes to it. It ends with the parent.
func Briefings() io.Reader { return os.NewFile(briefingsFile, "briefings") }

// AwaitCrash returns once the parent has ended. If a call is killing it, blame is given that call first, as soon as the report
// names it: a large process takes longer to die than its cells take to fail over. A kill leaves no report, and blames nobody.
func AwaitCrash(describe quarantine.Describer, blame func(quarantine.Verdict)) error {
	b, err := mapBoard(os.NewFile(boardFile, "board"))
	if err != nil {
		return err
	}
	if goroutine, cause, ranAway := awaitRunaway(os.Stdin); ranAway {
		for i := range b.Len() {
			if h := b.counters(i); h.InCall() && !h.InStore() && b.Note(i).Goroutine == goroutine {
				call, _ := b.read(i, h.Calls)
				blame(call.convict(cause, describe).Verdict)
				break
			}
		}
	}
	_, err = io.Copy(io.Discard, os.Stdin) // The parent would block on a full pipe.
	return err
}

// awaitRunaway reads a report only until it shows whether the goroutine that crashed has run away.
func awaitRunaway(from io.Reader) (goroutine uint64, cause quarantine.Cause, ranAway bool) {
	var report []byte
	for lines := bufio.NewScanner(io.LimitReader(from, maxReportBytes)); lines.Scan(); {
		report = append(append(report, lines.Bytes()...), '\n')
		goroutine, cause, ranAway = readCrash(report)
		if ranAway || len(lines.Bytes()) == 0 && crashedGoroutine.Match(report) {
			break
		}
	}
	return goroutine, cause, ranAway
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
