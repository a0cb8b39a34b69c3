package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/load"
)

const (
	// startLead gives the load processes time to open their connections.
	startLead = 3 * time.Second
	// A process may open 20,000 files. These keep each load process, and each
	// gateway, within that, and a load process's loop under half of its core.
	ratePerProcess        = 20_000
	callersPerProcess     = 1024
	gatewaysPerProcess    = 250
	connectionsPerGateway = 18_000
	// processesForCuts carry the probes and the requests that a cut holds up.
	processesForCuts = 2
)

var errLoadEnded = errors.New("a load process ended early")

// callers is the number in a closed loop, or zero in an open one.
func (r *run) callers() int {
	if r.Load.Workload != load.Hot {
		return 0
	}
	return r.Load.Callers
}

func (r *run) processes() int {
	n := 1 + max(int(r.Load.Rate-1)/ratePerProcess, len(r.info.Gateways())/gatewaysPerProcess, (r.callers()-1)/callersPerProcess)
	if r.cuts() > 0 {
		n += processesForCuts
	}
	return cmp.Or(r.Processes, n)
}

// underLoad calls f while the load processes run, and returns when they have
// completed the record.
func (r *run) underLoad(ctx context.Context, record string, f func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r.start = time.Now().Add(startLead)
	r.report("starting the load: %d processes, seed %d", r.processes(), r.Load.Seed)
	var running sync.WaitGroup
	errs := make([]error, r.processes())
	for i := range errs {
		wait := r.startLoader(ctx, r.loadArguments(record, i))
		running.Go(func() {
			errs[i] = wait()
			stop(errLoadEnded)
		})
	}
	err := f(ctx)
	stop(nil)
	running.Wait()
	return errors.Join(err, cmp.Or(errs...))
}

func (r *run) startLoader(ctx context.Context, args []string) (wait func() error) {
	cmd := exec.CommandContext(ctx, r.Lab.Binary, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	// Linux may share the cores out by session, and each node has its own. In one
	// session all the loaders together would get a single node's share.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	if err := cmd.Start(); err != nil {
		return func() error { return fmt.Errorf("start the load: %w", err) }
	}
	r.loaders = append(r.loaders, cmd.Process.Pid)
	return func() error {
		if err := cmd.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			return fmt.Errorf("load: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
		}
		return nil
	}
}

func (r *run) loadArguments(record string, i int) []string {
	n, probeEvery := r.processes(), r.Load.ProbeEvery
	if r.cuts() == 0 {
		probeEvery = 0
	}
	// The load is stopped by a signal. Its duration only ends it if bench is killed.
	longest := r.Warmup + r.Duration + time.Minute + time.Duration(r.cuts())*(r.CutFor+check.Bound+r.Failback)
	args := []string{"load", "--quiet"}
	for name, value := range map[string]any{
		"dir": r.lab.Dir(), "record": record, "client": fmt.Sprintf("%d/%d", i, n), "start": r.start.Format(time.RFC3339Nano),
		"users": r.Load.Users, "workload": cmp.Or(r.Load.Workload, load.Reference), "rate": r.Load.Rate, "callers": r.Load.Callers,
		"seed": r.Load.Seed, "storm": r.Load.Storm, "hang-up": r.Load.HangUp, "duration": longest, "probe-every": probeEvery, "probe-after": r.Warmup + r.Duration,
		"connections": min(load.DefaultConnections, connectionsPerGateway*len(r.info.Gateways())/n),
	} {
		args = append(args, fmt.Sprintf("--%s=%v", name, value))
	}
	return args
}
