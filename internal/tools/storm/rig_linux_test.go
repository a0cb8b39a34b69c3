package storm_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

const users, leastCores = 50_000, 4

// settleTime is how long transfers may still be under way after a load.
const settleTime = 30 * time.Second

// rig is a lab, some of whose nodes are on a slow core.
type rig struct {
	*scenario.Run
	b testing.TB
	// slow is one core, and fast has the others.
	slow, fast unix.CPUSet
	// traffic has what all of its loads share.
	traffic load.Options
	// clients share each load, since one has a single loop, which makes at most 35,000 attempts a second.
	clients int
	// flood is far more requests a second than the lab can serve, from so many callers.
	flood   float64
	callers int
}

func (r *rig) must(err error) {
	r.b.Helper()
	if err != nil {
		r.b.Fatal(err)
	}
}

func newRig(b testing.TB, s shape) *rig {
	r := &rig{b: b, clients: 3, flood: 50_000, callers: 3000}
	r.must(unix.SchedGetaffinity(0, &r.fast))
	all := r.fast
	if all.Count() < leastCores {
		b.Skipf("needs %d cores", leastCores)
	}
	r.slow = r.takeCore()
	options := lab.Options{Stores: 1, Gateways: 1, Binary: *program, Tethered: true}
	if *program == "" {
		options.Binary = labtest.Binary(b)
	}
	var ownCores []unix.CPUSet
	if s.ownCores {
		ownCores = r.setCoresAside()
		options.Sites, options.StoreThreads = len(ownCores), 1
	}
	if s.routers {
		options.Routers, options.GatewaysPerHost = 1, 1
	}
	if s.host > 0 {
		options.Routers, options.Gateways, options.GatewaysPerHost, options.HTTPS = 1, s.host, s.host, true
	}
	r.pin(os.Getpid(), r.fast)
	b.Cleanup(func() { r.pin(os.Getpid(), all) })

	var err error
	r.Run, err = scenario.Up(b.Context(), scenario.Setup{Dir: labtest.Dir(b), Shape: options, Users: users})
	r.must(err)
	b.Cleanup(func() { r.must(r.Close()) })
	r.traffic = load.Options{Target: r.Info.Target(), Workload: s.workload, HTTP2: *http2, Connections: connections(b)}
	for _, n := range r.Info.Nodes {
		switch {
		case s.ownCores && isStore(n):
			r.pin(n.PID, ownCores[0])
			ownCores = ownCores[1:]
		case !s.ownCores && s.slow(n):
			r.pin(n.PID, r.slow)
		}
	}
	for range s.busyLoops {
		r.startBusyLoop()
	}
	return r
}

// takeCore takes one of the fast cores.
func (r *rig) takeCore() (taken unix.CPUSet) {
	first := 0
	for !r.fast.IsSet(first) {
		first++
	}
	taken.Set(first)
	r.fast.Clear(first)
	return taken
}

// connections is enough for every caller of a surge to wait out its patience, if the process may open as many.
func connections(b testing.TB) int {
	const enough, others = 60_000, 1000
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		b.Fatal(err)
	}
	return int(min(limit.Cur, enough)) - others
}

// pin moves a process's threads. On the slow core they take short turns, so that it acts like several
// slow ones, and not like a fast one that is often away. Linux has such turns from 6.12.
func (r *rig) pin(pid int, cores unix.CPUSet) {
	const turn = 300 * time.Microsecond
	for range 2 { // A thread may have been started meanwhile.
		threads, err := procfs.AllThreads(pid)
		r.must(err)
		for _, t := range threads {
			if unix.SchedSetaffinity(t.PID, &cores) == nil && cores == r.slow {
				_ = unix.SchedSetAttr(t.PID, &unix.SchedAttr{Runtime: uint64(turn)}, 0) // It may have ended.
			}
		}
	}
}

func (r *rig) startBusyLoop() {
	cmd := exec.CommandContext(r.b.Context(), "sh", "-c", "while kill -0 $PPID; do :; done")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Linux may share a core out by session.
	r.must(cmd.Start())
	r.b.Cleanup(func() { _ = cmd.Wait() }) // It has been killed.
	r.pin(cmd.Process.Pid, r.slow)
}

// callFrom has callers use only the gateways of some sites.
func (r *rig) callFrom(sites ...string) {
	r.traffic.Gateways = slices.DeleteFunc(r.Info.Target().Gateways, func(g load.Gateway) bool { return !slices.Contains(sites, g.Site) })
}

// cut loses a site, which takes its share of the slow core with it.
func (r *rig) cut(site string) {
	_, err := r.Cut("cut", site)
	r.must(err)
	r.startBusyLoop()
	for _, n := range r.Info.Nodes {
		if n.Site == site {
			r.pin(n.PID, r.fast)
		}
	}
}

// run sends a load, and calls during before each of its samples.
func (r *rig) run(o load.Options, during func(at time.Duration)) (samples timeline) {
	var err error
	o.Users, o.Clients, o.Start, o.Connections = r.Users, r.clients, time.Now().Add(time.Second), o.Connections/r.clients
	o.Dir, err = os.MkdirTemp(r.Lab.Dir(), "record-")
	r.must(err)
	runs := make([]*load.Run, r.clients)
	var started errgroup.Group
	for i := 1; i < r.clients; i++ {
		own := o
		own.Client = i
		started.Go(func() (err error) {
			runs[i], err = load.Start(r.b.Context(), own)
			return err
		})
	}
	r.must(errors.Join(r.StartLoad(r.b.Context(), o), started.Wait()))
	runs[0] = r.Load
	for at := time.Duration(0); at <= o.Duration; at += sampleGap {
		r.must(r.SleepUntil(r.b.Context(), at))
		var sum load.Stats
		for _, run := range runs {
			s := run.Stats()
			sum.Answered, sum.Failed, sum.Dropped, sum.Late = sum.Answered+s.Answered, sum.Failed+s.Failed, sum.Dropped+s.Dropped, sum.Late+s.Late
		}
		samples = append(samples, sum)
		during(at)
	}
	for _, run := range runs[1:] {
		_, err := run.Wait()
		r.must(err)
	}
	r.must(r.StopLoad())
	return samples
}

// capacity offers far too much, on too few connections.
func (r *rig) capacity() float64 {
	const from, until = 3 * time.Second, 9 * time.Second
	o := r.traffic
	o.Rate, o.Connections, o.Duration = r.flood, r.callers, until
	samples := r.run(o, func(time.Duration) {})
	if samples.at(until).Dropped == 0 {
		r.b.Fatal("the slow core is not the bottleneck: add busy loops")
	}
	r.check() // That also lets its transfers arrive, which the next record would not account for.
	return samples.served(from, until)
}

// check judges every answer of the last load, once its transfers have arrived.
func (r *rig) check() *check.Report {
	ctx, cancel := context.WithTimeout(r.b.Context(), settleTime)
	defer cancel()
	r.must(r.AwaitTransfers(ctx))
	report, err := r.Check(r.b.Context())
	r.must(err)
	if !report.Passed() {
		report.Print(r.b.Output())
		r.b.Fail()
	}
	return report
}
