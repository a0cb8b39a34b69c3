package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

// The parts of the cluster whose CPU time is reported.
const (
	measured = iota
	surroundings
	generator
	parts
)

// cluster is a lab's stores and members, without its proxies and gateways.
type cluster struct {
	dir, binary string
	lab         *lab.Lab
	config      *config.Cluster
	measured    []cell.NodeID
	pids        [parts][]int
}

// startCluster returns a cluster to remove even if it fails.
func startCluster(ctx context.Context, o options) (*cluster, error) {
	c := &cluster{binary: o.binary}
	own, rest, err := splitCores(o.cores)
	if err != nil {
		return c, err
	}
	if err := c.seed(ctx, o); err != nil {
		return c, err
	}
	c.pids[generator] = []int{os.Getpid()}
	if err := runToEnd(ctx, "taskset", "-apc", rest, strconv.Itoa(os.Getpid())); err != nil {
		return c, err
	}
	for _, n := range c.config.Nodes {
		if !n.Role.KeepsData() {
			continue
		}
		part, args := surroundings, []string{o.binary, string(n.Role), "--config", c.lab.ConfigPath(), "--name", n.Name}
		if n.Role == cell.RoleStore && (o.all || len(c.measured) == 0) {
			args = slices.Concat(strings.Fields(o.wrap), []string{"taskset", "-c", own}, args, strings.Fields(o.storeFlags))
			part, c.measured = measured, append(c.measured, n.ID)
		}
		if err := c.lab.Machine().Spawn(n.Name, exec.CommandContext(ctx, args[0], args[1:]...)); err != nil {
			return c, err
		}
		c.pids[part] = append(c.pids[part], c.lab.Machine().PID(n.Name))
	}
	return c, runToEnd(ctx, c.binary, "found", "--config", c.lab.ConfigPath())
}

func (c *cluster) seed(ctx context.Context, o options) (err error) {
	c.dir, err = os.MkdirTemp(o.dir, "capacity-")
	if err != nil {
		return err
	}
	if err := lab.Seed(ctx, c.dir, lab.Options{Stores: 1, Gateways: 1}, o.history, nil); err != nil {
		return err
	}
	c.lab, err = lab.Open(c.dir)
	if err == nil {
		c.config, err = c.lab.Config()
	}
	return err
}

// splitCores lists the first n of this process's cores, and the others, as taskset reads them.
func splitCores(n int) (own, rest string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return "", "", err
	}
	status, err := self.NewStatus()
	if err != nil {
		return "", "", err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	if n < 1 || n >= len(cores) {
		return "", "", fmt.Errorf("-cores must be from 1 to %d here, to leave one for the rest of the cluster", len(cores)-1)
	}
	return strings.Join(cores[:n], ","), strings.Join(cores[n:], ","), nil
}

// holdMoves keeps the controller from relieving the measured store.
func (c *cluster) holdMoves(ctx context.Context) error {
	return runToEnd(ctx, c.binary, "hold", "--failover", "--reason", "a benchmark", "--config", c.lab.ConfigPath())
}

func runToEnd(ctx context.Context, name string, args ...string) error {
	if out, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func (c *cluster) cpuSeconds() (seconds [parts]float64) {
	for part, pids := range c.pids {
		for _, pid := range pids {
			stat, _ := scenario.ProcessStat(pid) // A store that has ended fails the run.
			seconds[part] += stat.CPUTime()
		}
	}
	return seconds
}

func (c *cluster) remove() (err error) {
	if c.lab != nil {
		err = c.lab.Down()
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}
