package store

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestPanicInTheLoopEndsTheProcess(t *testing.T) {
	const inner = "CELLGATE_TEST_PANICS"
	if os.Getenv(inner) != "" {
		go (&store{pacer: newPacer()}).runLoop(t.Context()) // It has no pump, so its first round panics.
		time.Sleep(20 * time.Second)
		os.Exit(0)
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inner+"=1", "GOMAXPROCS=2")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "(*store).runLoop") {
		t.Errorf("the process outlived the panic, or did not show it: %v\n%s", err, out)
	}
}

// runningStore returns a store of so many cores, with no peers, once its loops run.
func runningStore(t *testing.T, cores int) *store {
	before := threads.Most
	threads.Most = cores
	cfg, path := configtest.New(t, 1, 1)
	name := cfg.Nodes[slices.IndexFunc(cfg.Nodes, func(n config.Node) bool { return n.Role == cell.RoleStore })].Name
	n, err := node.Start(t.Context(), path, name, cell.RoleStore, node.Options{Log: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	s, events := newStore(n, cellgate.App{}), make(chan error, 2)
	s.workers[0].tasks <- task{run: func(time.Duration, *replica.Group) { events <- nil }}
	go func() { events <- s.run(t.Context(), Limits{MemoryBytes: 64 << 20}) }()
	if err := <-events; err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(<-events, n.Close()); err != nil {
			t.Error(err)
		}
		threads.Most = before
	})
	return s
}

func TestTurnsThatAreStuckHoldUpNoOtherWorker(t *testing.T) {
	const cores = 4
	s, entered := runningStore(t, cores), make(chan struct{})
	ctx, release := context.WithTimeout(t.Context(), 20*time.Second)
	defer release()
	for _, w := range s.workers[:cores-1] {
		w.do(task{run: func(time.Duration, *replica.Group) {
			entered <- struct{}{}
			<-ctx.Done()
		}})
		<-entered
	}
	for range 20 {
		if err := onWorkers(ctx, s.workers[cores-1:], task{}, func(*replica.Group) {}); err != nil || ctx.Err() != nil {
			t.Fatal("the last loop gave the others no turn")
		}
	}
}

func TestAWorkerHasEachTurnThatItAsksForAndOneAtATime(t *testing.T) {
	long.Test(t)
	const askers, each = 8, 25
	s := runningStore(t, 4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	turns := make([]int, len(s.workers))
	var asking sync.WaitGroup
	for range askers {
		asking.Go(func() {
			for range each {
				_ = onWorkers(ctx, s.workers, task{}, func(g *replica.Group) { // The count shows any failure.
					w := s.workers[slices.IndexFunc(s.workers, func(w *worker) bool { return w.group == g })]
					before := turns[w.index]
					time.Sleep(rand.N(200 * time.Microsecond))
					turns[w.index] = before + 1
				})
			}
		})
	}
	asking.Wait()
	if slices.Min(turns) != askers*each {
		t.Errorf("the workers counted %v turns, want %d each", turns, askers*each)
	}
}

func TestATaskRunsOnlyInATurnThatIsClaimedAlone(t *testing.T) {
	s := &store{pacer: newPacer()}
	l := &loop{store: s, agenda: &agenda{turns: []*worker{newWorker(s), newWorker(s), newWorker(s)}}}
	l.turns[1].tasks <- task{}
	for i, w := range slices.Clone(l.turns) {
		l.claimTurns()
		if !slices.Equal(l.claimed, []*worker{w}) || w.runsTask != (i == 1) {
			t.Fatalf("job %d has %d workers, and runs a task: %v", i, len(l.claimed), w.runsTask)
		}
	}
}
