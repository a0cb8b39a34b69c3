package watchdog

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

func newWatchdog(t *testing.T) *Watchdog {
	board, err := NewBoard(2)
	if err != nil {
		t.Fatal(err)
	}
	w := &Watchdog{Board: board, Every: 10 * time.Millisecond, MemoryBytes: 1 << 40, Describe: func(body []byte) (string, string) { return string(body), "" }}
	w.calls, w.size = make([]watched, board.Len()), measure()
	return w
}

// call starts one, and returns once it has been noted.
func call(w *Watchdog, note int, name string, run func()) {
	begun := make(chan struct{})
	go func() {
		n := w.Board.Note(note)
		n.Goroutine = Goroutine()
		n.Begin(7, quarantine.Write, 0, []byte(name))
		close(begun)
		run()
		n.End()
	}()
	<-begun
}

// race looks as if after each of so many laps, with a gap between them.
func race(w *Watchdog, laps int, gained, gap time.Duration, between func()) (s sight) {
	for i := 1; i <= laps && s.culprits == nil; i++ {
		between()
		s = w.look(time.Duration(i)*gap, gained)
	}
	return s
}

const enoughLaps = int(hangLimit/lap) + 2

func TestTimeAloneConvictsNobody(t *testing.T) {
	w := newWatchdog(t)
	w.Board.Note(0).Begin(7, quarantine.Write, 0, nil)
	if s := race(w, 1000, 0, time.Hour, func() {}); s.culprits != nil || len(s.suspects) != 1 || !s.race || w.Halted() {
		t.Errorf("%+v", s)
	}
}

func TestACallThatWaitsForADiskIsNoSuspect(t *testing.T) {
	for reads, guilty := range map[int]bool{0: false, 10: false, busyCrossings: true} {
		w := newWatchdog(t)
		n := w.Board.Note(0)
		n.Begin(7, quarantine.Write, 0, nil)
		n.Cross()
		s := race(w, enoughLaps, lap, lap, func() { n.Crossings += 2 * uint64(reads) })
		if (s.culprits != nil) != guilty || (s.suspects != nil) != guilty {
			t.Errorf("with %d reads a lap: %+v", reads, s)
		}
	}
}

func TestManyShortCallsAreNotOneLongOne(t *testing.T) {
	w := newWatchdog(t)
	n := w.Board.Note(0)
	if s := race(w, enoughLaps, lap, lap, func() { n.End(); n.Begin(7, quarantine.Write, 0, nil) }); s.suspects != nil {
		t.Errorf("%+v", s)
	}
}

func TestOnlyTheHolderOfALockIsConvicted(t *testing.T) {
	w := newWatchdog(t)
	var mu sync.Mutex
	mu.Lock()
	call(w, 0, "holder", func() { <-t.Context().Done(); mu.Unlock() })
	call(w, 1, "waiter", func() { mu.Lock() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if culprits := w.Run(ctx); len(culprits) != 1 || culprits[0].Operation != "holder" || culprits[0].Cause != quarantine.Hung || !w.Halted() {
		t.Errorf("%+v", culprits)
	}
}

var kept []byte

func recurse(n int) int {
	if n < 0 {
		return 0
	}
	return 1 + recurse(n)
}

var crashes = map[string]func(){
	"overflow": func() { debug.SetMaxStack(1 << 20); kept = kept[:recurse(1)] },
	"huge":     func() { kept = make([]byte, 1<<46+len(kept)) },
	"panic":    func() { panic("runtime.throw(\n\nruntime.newstack(") },
	"quit": func() {
		for syscall.Kill(os.Getpid(), syscall.SIGQUIT) == nil {
			kept = make([]byte, 1<<20)
		}
	},
}

// The reports are real ones, since their text is no promise of Go's.
func TestOnlyARunawayIsBlamedForACrash(t *testing.T) {
	const variable = "CRASH_BY"
	if crash := crashes[os.Getenv(variable)]; crash != nil {
		if limitAddressSpace(spareAddresses) == nil && debug.SetCrashOutput(os.Stdout, debug.CrashOptions{}) == nil {
			crash()
		}
		return
	}
	for name, want := range map[string]string{"overflow": "recursed", "huge": "memory", "panic": "", "quit": ""} {
		if name == "huge" && raceDetector() {
			continue // Its shadow needs more addresses.
		}
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+name)
		report, _ := child.Output() // It crashes.
		// The report's end is withheld, as by a process that takes long to die.
		goroutine, cause, ranAway := awaitRunaway(io.MultiReader(bytes.NewReader(report), endless{t, want != ""}))
		if !strings.Contains(string(report), "goroutine") || ranAway != (want != "") || ranAway && (goroutine == 0 || !strings.Contains(cause.String(), want)) {
			t.Errorf("%s: goroutine %d %v: %v\n%.2000s", name, goroutine, cause, ranAway, report)
		}
	}
}

// endless fails a test that waits for it, if that is forbidden.
type endless struct {
	t         *testing.T
	forbidden bool
}

func (e endless) Read([]byte) (int, error) {
	if e.forbidden {
		e.t.Error("the verdict waited for the end of the report")
	}
	return 0, io.EOF
}

func raceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return strings.Contains(info.String(), "-race=true")
}

func TestALoopOfSlowStepsInTheStoreIsConvictedInTheEnd(t *testing.T) {
	const crossings = busyCrossings / 8
	for grownBytes, laps := range map[int]int{0: endlessCrossings / crossings, leastHeapGrowth + 1<<20: 1} {
		runtime.GC()
		w := newWatchdog(t)
		w.MemoryBytes = 0
		n := w.Board.Note(0)
		n.Cross()
		ctx, end := context.WithCancel(t.Context())
		call(w, 0, "loop", func() {
			for ctx.Err() == nil {
				continue
			}
		})
		rows := make([]byte, grownBytes)
		if s := race(w, laps+2*enoughLaps, lap, lap, func() { n.Crossings += crossings }); len(s.culprits) != 1 {
			t.Errorf("after %d bytes: %+v", len(rows), s)
		}
		runtime.KeepAlive(rows)
		end()
	}
}
