package soak

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/rollout"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	bake = 10 * time.Second
	// A fault can rightly stop a rollout, which is then run again, as an operator would.
	maxReruns = 3
	// nodeTimeout is the default of `cellgate rollout --timeout`.
	nodeTimeout = 2 * time.Minute
)

// Rollout is how the soak's rollout went.
type Rollout struct {
	At   time.Duration `json:"at_ns"`
	Took time.Duration `json:"took_ns"`
	// Restarted counts the nodes. Stops has the error of each run that had one, and Failure says why none finished.
	Restarted int      `json:"restarted"`
	Stops     []string `json:"stops,omitempty"`
	Failure   string   `json:"failure,omitempty"`
}

// rollOut restarts every node on the same program, from the middle of the soak until its end at the latest.
// The rollout's failure is a finding, and does not end the soak.
func (s *soak) rollOut(ctx context.Context) error {
	if !s.Rollout {
		return nil
	}
	cluster, err := s.Lab.Config()
	if err == nil {
		err = s.sleepUntil(ctx, s.Duration/2)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Duration/2)
	defer cancel()
	r := &Rollout{At: s.Elapsed()}
	options := rollout.Options{
		Cluster: &admin.Session{Client: s.Admin}, Nodes: slices.Concat(cluster.Members(), cluster.Stores(), cluster.Routers(), cluster.Gateways()),
		Run: "restart", Bake: bake, Timeout: nodeTimeout, Record: filepath.Join(s.Lab.Dir(), "rollout.json"), By: "soak",
		Execute: func(_ context.Context, _ string, n config.Node) error { return s.restart(r, n.Name) },
		Say:     func(line string) { s.say("rollout: %s", line) },
	}
	for err = rollout.Run(ctx, options); err != nil && ctx.Err() == nil; err = rollout.Run(ctx, options) {
		s.say("rollout: %v", err)
		r.Stops = append(r.Stops, err.Error())
		if len(r.Stops) > maxReruns || !clock.Sleep(ctx, s.Every/2) {
			break
		}
	}
	r.Took, s.result.Rollout = s.Elapsed()-r.At, r
	if err != nil && ctx.Err() != nil {
		r.Failure = "the soak ended first"
	} else if err != nil {
		r.Failure = err.Error()
	}
	return nil
}

// restart enters a node's restart among the faults, so that it gets the blame for what follows.
func (s *soak) restart(r *Rollout, name string) error {
	s.restarting.RLock()
	defer s.restarting.RUnlock()
	f := Fault{Kind: rolled, Target: name, At: s.Elapsed()}
	err := s.Lab.Restart(name, "")
	s.ended(f)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.Restarted++
	return err
}
