package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/load"
)

const (
	// startLead gives the load processes time to open their connections. Thousands with
	// TLS need handshakesLead, or the handshakes would count as the requests' cost.
	startLead, handshakesLead = 3 * time.Second, 12 * time.Second
	// A process may open 20,000 files. These keep each load process, and each
	// gateway, within that, and a load process's loop under half of its core.
	ratePerProcess        = 20_000
	ratePerHTTP2Process   = 75_000
	callersPerProcess     = 1024
	gatewaysPerProcess    = 250
	connectionsPerGateway = 18_000
	// processesForProbes carry the probes and the requests that a fault holds up.
	processesForProbes = 2
)

var errLoadEnded = errors.New("a load process ended early")

// StartLoad sends a load from this process until StopLoad. Unless it has a target, it goes to every gateway.
func (r *Run) StartLoad(ctx context.Context, o load.Options) (err error) {
	if o.Gateways == nil {
		o.Target = r.Info.Target()
	}
	if o.Dir == "" {
		o.Dir, err = os.MkdirTemp(r.Lab.Dir(), "record-")
		if err != nil {
			return err
		}
	}
	o.Users, r.record = r.Users, o.Dir
	r.Load, err = load.Start(ctx, o)
	if err != nil {
		return err
	}
	r.start = r.Load.Began()
	return nil
}

// StopLoad returns when the record is complete. It does nothing if no load runs.
func (r *Run) StopLoad() error {
	if r.Load == nil {
		return nil
	}
	r.Load.Stop()
	_, err := r.Load.Wait()
	r.Load = nil
	return err
}

// processesFor suits the number of load processes to a load.
func (r *Run) processesFor(o load.Options) int {
	if o.Workload != load.Hot {
		o.Callers = 0
	}
	rate := ratePerProcess
	if o.HTTP2 {
		rate = ratePerHTTP2Process
	}
	n := 1 + max(int(o.Rate-1)/rate, len(r.Info.Gateways())/gatewaysPerProcess, (o.Callers-1)/callersPerProcess)
	if o.ProbeEvery > 0 {
		n += cmp.Or(o.Probers, processesForProbes)
	}
	return n
}

// UnderLoad calls f while other processes send a load, and returns when they have completed
// the record. They are stopped when f returns: o.Duration only ends them if this process is killed.
func (r *Run) UnderLoad(ctx context.Context, o load.Options, processes int, f func(context.Context) error) (err error) {
	r.record, err = os.MkdirTemp(r.Lab.Dir(), "record-")
	if err != nil {
		return err
	}
	program := r.Shape.Binary
	if program == "" {
		program, err = os.Executable()
		if err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	lead := startLead
	if r.Info.Target().TLS != nil && !o.HTTP2 {
		lead = handshakesLead
	}
	r.start, o.Clients = time.Now().Add(lead), cmp.Or(processes, r.processesFor(o))
	r.Known.Hot = o.Workload.SinglesOut()
	r.Say("starting the load: %d processes, seed %d", o.Clients, o.Seed)
	var running sync.WaitGroup
	errs := make([]error, o.Clients)
	for i := range errs {
		wait := r.startLoader(ctx, program, r.loadArguments(o, i))
		running.Go(func() {
			errs[i] = wait()
			stop(errLoadEnded)
		})
	}
	err = f(ctx)
	stop(nil)
	running.Wait()
	return errors.Join(err, cmp.Or(errs...))
}

func (r *Run) startLoader(ctx context.Context, program string, args []string) (wait func() error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	// Linux may share the cores out by session, and each node has its own. In one
	// session all the loaders together would get a single node's share.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	if err := cmd.Start(); err != nil {
		return func() error { return fmt.Errorf("start the load: %w", err) }
	}
	r.Loaders = append(r.Loaders, cmd.Process.Pid)
	return func() error {
		if err := cmd.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			return fmt.Errorf("load: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
		}
		return nil
	}
}

func (r *Run) loadArguments(o load.Options, i int) []string {
	args := []string{"load", "--quiet"}
	if !o.HTTP2 {
		o.Connections = min(load.DefaultConnections, connectionsPerGateway*len(r.Info.Gateways())/o.Clients)
	}
	for name, value := range map[string]any{
		"dir": r.Lab.Dir(), "record": r.record, "client": fmt.Sprintf("%d/%d", i, o.Clients), "start": r.start.Format(time.RFC3339Nano),
		"users": r.Users, "workload": cmp.Or(o.Workload, load.Reference), "rate": o.Rate, "callers": o.Callers, "seed": o.Seed,
		"storm": o.Storm, "storm-from": o.StormFrom, "storm-until": o.StormUntil, "hang-up": o.HangUp,
		"surge": o.Surge, "surge-from": o.SurgeFrom, "surge-until": o.SurgeUntil, "balance": o.LeastBusy,
		"duration": o.Duration, "probe-every": o.ProbeEvery, "probe-after": o.ProbeAfter, "probers": o.Probers,
		"connections": o.Connections, "http2": o.HTTP2, "merchant": o.Merchant,
	} {
		args = append(args, fmt.Sprintf("--%s=%v", name, value))
	}
	return args
}
