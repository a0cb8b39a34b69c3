package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	askPatience = 20 * time.Second
	// cutLead starts nft early, to wait for its rules, as that takes a while on a busy host.
	cutLead = 3 * time.Second
	// watcher names the process that samples a host and serves its results.
	watcher = "watch"
)

// sampleEvery keeps the samples cheap where the machine is busiest. Load hosts are sampled each second.
var sampleEvery = map[cell.Role]time.Duration{
	cell.RoleController: time.Second / 2, cell.RoleStore: 2 * time.Second, cell.RoleRouter: 2 * time.Second, cell.RoleGateway: 5 * time.Second,
}

// Host is one machine's part in a trial on many. Its operator starts each
// command there. No host starts anything on another, and they only read each other's results.
type Host struct {
	// Name is the machine's in the list of hosts, and Dir the folder that Configure wrote.
	Name, Dir string
	// Data is for the nodes' data, and Work for logs, records and results.
	Data, Work string
	// PlanFile, if set, is followed in place of the configured plan.
	PlanFile string
	// Binary is the program that the nodes run. The default is this one.
	Binary string
	// Start is the agreed start of a run, in Unix seconds.
	Start int64
	// NoCheck ends a run with its report.
	NoCheck bool
	Out     io.Writer

	trial
	own     []Node
	machine lab.Machine
	self    string
	// secret is what hosts ask each other for results with.
	secret string
	// client is the host's place among the load hosts, or -1. The first speaks for all.
	client int
}

// Open reads the trial. It comes before the other methods.
func (h *Host) Open() (err error) {
	if err := readJSON(filepath.Join(h.Dir, trialFile), &h.trial); err != nil {
		return fmt.Errorf("read the trial that `configure` wrote: %w", err)
	}
	if h.PlanFile != "" {
		h.Plan, err = ReadPlan(h.PlanFile)
		if err != nil {
			return err
		}
	}
	if err := h.Plan.validate(); err != nil {
		return err
	}
	if err := h.validate(); err != nil {
		return err
	}
	h.own, h.client = where(h.Nodes, func(n Node) bool { return n.Host == h.Name }), slices.Index(h.Loaders, h.Name)
	if len(h.own) == 0 && h.client < 0 {
		return fmt.Errorf("%s is not in the list of hosts", h.Name)
	}
	h.secret, err = h.readSecret()
	if err != nil {
		return err
	}
	h.self, err = os.Executable()
	if h.Binary == "" {
		h.Binary = h.self
	}
	h.machine = lab.MachineIn(h.Work)
	return errors.Join(err, os.MkdirAll(h.result(""), 0o755))
}

// result is the path of a file among the host's results.
func (h *Host) result(name string) string { return filepath.Join(h.Work, "results", name) }

// ofRun names something that belongs to the run.
func (h *Host) ofRun(name string) string { return fmt.Sprint(name, "-", h.Start) }

func (h *Host) cluster() (*config.Cluster, error) {
	return config.Load(filepath.Join(h.Dir, config.FileName))
}

// ask calls f with a client of the controller, and a limit on its time.
func (h *Host) ask(ctx context.Context, f func(context.Context, *admin.Client) error) error {
	cluster, err := h.cluster()
	if err != nil {
		return err
	}
	client, err := admin.NewClient(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return f(ctx, client)
}

func (h *Host) status(ctx context.Context) (status *admin.Status, err error) {
	err = h.ask(ctx, func(ctx context.Context, c *admin.Client) (err error) { status, err = c.Status(ctx); return err })
	return status, err
}

// appendLine adds to a file of results. What cannot be written there is missed by the report, and stops no run.
func (h *Host) appendLine(file string, line []byte) {
	if f, err := os.OpenFile(h.result(file), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil {
		_, _ = f.Write(append(line, '\n'))
		_ = f.Close()
	}
}

func (h *Host) keepSample(value any) {
	line, _ := json.Marshal(value)
	h.appendLine(samplesFile, line)
}

// say logs progress, and on the first load host prints it too.
func (h *Host) say(format string, args ...any) {
	line := time.Now().Format(time.TimeOnly) + " " + fmt.Sprintf(format, args...)
	h.appendLine("trial.log", []byte(line))
	if h.client == 0 {
		fmt.Fprintln(h.Out, line)
	}
}

// Seed writes the plan's history to this host's stores, before any node starts.
func (h *Host) Seed(ctx context.Context) error {
	cluster, err := h.cluster()
	if err != nil {
		return err
	}
	stores := where(cluster.Stores(), func(n config.Node) bool { return n.Host() == h.Name })
	if len(stores) == 0 {
		return nil
	}
	for i, n := range stores {
		stores[i].DataDir = filepath.Join(h.Data, n.Name)
	}
	return lab.SeedStores(ctx, cluster, stores, wallet.SeedSpec{Users: h.Plan.Users, Entries: h.Plan.Entries, Days: h.Plan.Days, UntilMicro: h.Configured.UnixMicro()}, nil)
}

// StartNodes starts whichever of this host's nodes are down, and its watcher.
func (h *Host) StartNodes(context.Context) error {
	return errors.Join(append(each(h.own, h.launch), h.startWatcher())...)
}

func (h *Host) dataDir(n Node) string { return filepath.Join(h.Data, n.Name) }

func (h *Host) launch(n Node) error {
	args := []string{string(n.Role), "--config", filepath.Join(h.Dir, config.FileName), "--name", n.Name}
	if n.Role.KeepsData() {
		args = append(args, "--data", h.dataDir(n))
	}
	return h.machine.Spawn(n.Name, exec.Command(h.Binary, args...))
}

func (h *Host) startWatcher() error {
	cmd := exec.Command(h.self, "trial", watcher, "--host", h.Name, "--dir", h.Dir, "--data", h.Data, "--work", h.Work)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	return h.machine.Spawn(watcher, cmd)
}

// Stop kills what StartNodes started. The data stays.
func (h *Host) Stop(context.Context) error { return h.machine.KillAll() }

// Watch samples this host and serves its results, until ctx ends.
func (h *Host) Watch(ctx context.Context) error {
	every := time.Second
	if len(h.own) > 0 {
		every = slices.Max(each(h.own, func(n Node) time.Duration { return sampleEvery[n.Role] }))
	}
	ctx, stop := context.WithCancel(ctx)
	return together(func() error { defer stop(); return h.serve(ctx) }, func() error {
		watch(ctx, stopwatchAt(time.Unix(0, 0)), every, h.machine, h.own, func(s sample) { h.keepSample(s) })
		return nil
	})
}

// follow does the plan's steps to this host's nodes.
func (h *Host) follow(ctx context.Context) error {
	s := &stage{stopwatch: stopwatchAt(time.Unix(h.Start, 0)), nodes: h.own, machine: h.machine, launch: h.launch, dataDir: h.dataDir}
	s.keep = func(n note) { h.keepSample(note{n.At + float64(h.Start), n.Text}) }
	s.disturb = func(ctx context.Context, step Step) error { return h.cut(ctx, s, step) }
	return s.follow(ctx, h.Plan.Steps)
}

// cut drops this host's packets to and from the other sites' nodes. It needs root and nftables.
func (h *Host) cut(ctx context.Context, s *stage, step Step) error {
	if len(step.targets(h.own)) == 0 {
		return nil
	}
	var others []string
	for _, host := range distinct(each(where(h.Nodes, func(n Node) bool { return n.Site != h.own[0].Site }), func(n Node) string { return n.Host })) {
		addresses, err := net.DefaultResolver.LookupIP(ctx, "ip4", host)
		if err != nil {
			return err
		}
		others = append(others, each(addresses, net.IP.String)...)
	}
	if err := s.SleepUntil(ctx, seconds(step.At)-cutLead); err != nil {
		return err
	}
	table := fmt.Sprint("ip cellgate_trial_", step.At)
	rules, write := io.Pipe()
	defer rules.Close()
	go func() {
		if s.SleepUntil(ctx, seconds(step.At)) == nil {
			fmt.Fprintf(write, "table %s {\nchain in { type filter hook input priority 0; ip saddr { %[2]s } drop; }\n"+
				"chain out { type filter hook output priority 0; ip daddr { %[2]s } drop; }\n}\n", table, strings.Join(distinct(others), ", "))
		}
		_ = write.Close()
	}()
	if err := nft(rules, "-f", "-"); err != nil {
		return err
	}
	s.note("cut %s", h.Name)
	return errors.Join(s.SleepUntil(ctx, seconds(step.Until)), nft(nil, "delete table "+table))
}

func nft(input io.Reader, args ...string) error {
	cmd := exec.Command("nft", args...)
	cmd.Stdin = input
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}
