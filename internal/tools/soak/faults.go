package soak

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// Kind is a kind of fault.
type Kind string

// The kinds.
const (
	// Crash is SIGKILL, and a start when the fault ends.
	Crash Kind = "crash"
	// Pause is SIGSTOP.
	Pause Kind = "pause"
	// SlowDisk adds a time to each sync.
	SlowDisk Kind = "slow-disk"
	// Cut drops the traffic of a link, one way or both, or all of a site's.
	Cut Kind = "cut"
	// Restart is SIGTERM, and a start as soon as the node has exited.
	Restart Kind = "restart"
	// rolled is a Restart that the rollout makes.
	rolled Kind = "rollout"
)

// Kinds lists those that can be drawn.
var Kinds = []Kind{Crash, Pause, SlowDisk, Cut, Restart}

const (
	leastEvery = 2 * time.Second
	// The shortest pause is a fiftieth of the longest, and any other fault a tenth.
	pauseRange, lengthRange = 50, 10
	// A slow disk adds a time in this range to each sync.
	leastSyncDelay, mostSyncDelay = 20 * time.Millisecond, time.Second
	// wholeSite stands among the roles for all the nodes of a site.
	wholeSite cell.Role = "site"
)

// victims says what each kind strikes, and how often.
var victims = map[Kind][]cell.Role{
	Crash:    {cell.RoleStore, cell.RoleStore, cell.RoleStore, cell.RoleController, cell.RoleGateway, wholeSite},
	Pause:    {cell.RoleStore, cell.RoleStore, cell.RoleStore, cell.RoleController, cell.RoleGateway, wholeSite},
	SlowDisk: {cell.RoleStore, cell.RoleStore, cell.RoleStore, cell.RoleController},
	Cut:      {wholeSite},
	Restart:  {cell.RoleStore, cell.RoleStore, cell.RoleController, cell.RoleGateway},
}

// Fault is one thing that is done to the lab.
type Fault struct {
	Kind Kind `json:"kind"`
	// Target is a node or a site. A cut of one link also has the site at its Other end.
	Target    string        `json:"target"`
	Other     string        `json:"other,omitempty"`
	OneWay    bool          `json:"one_way,omitempty"`
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// At and Length are as drawn, and in a result as they turned out.
	At     time.Duration `json:"at_ns"`
	Length time.Duration `json:"length_ns"`
}

func (f Fault) String() string {
	text := fmt.Sprint(f.Kind, " ", f.Target)
	switch {
	case f.OneWay:
		text += " to " + f.Other
	case f.Other != "":
		text += " and " + f.Other
	case f.Kind == SlowDisk:
		text += fmt.Sprintf(" by %d ms", f.SyncDelay.Milliseconds())
	}
	if f.Length > 0 {
		text += fmt.Sprintf(" for %.1f s", f.Length.Seconds())
	}
	return text
}

// draw returns the faults of a soak. The first comes after half an interval, and the last has a whole one.
func (o *Options) draw(nodes []lab.Node, sites []string) (faults []Fault) {
	random, longest := rand.New(rand.NewPCG(o.Seed, math.MaxUint64)), o.Every/2
	// Each doubling of a time is as likely as any other.
	between := func(least, most time.Duration) time.Duration {
		return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), random.Float64()))
	}
	for at := o.Every / 2; len(o.Kinds) > 0 && at+longest <= o.Duration; at += o.Every {
		order := random.Perm(len(sites))
		f := Fault{Kind: choose(random, o.Kinds), Target: sites[order[0]], At: at, Length: between(longest/lengthRange, longest)}
		if role := choose(random, victims[f.Kind]); role != wholeSite {
			f.Target = choose(random, slices.DeleteFunc(slices.Clone(nodes), func(n lab.Node) bool { return n.Role != role })).Name
		}
		switch f.Kind {
		case Pause:
			f.Length = between(longest/pauseRange, longest)
		case SlowDisk:
			f.SyncDelay = between(leastSyncDelay, mostSyncDelay)
		case Cut:
			if shape := random.IntN(3); shape > 0 {
				f.Other, f.OneWay = sites[order[1]], shape == 1
			}
		case Restart:
			f.Length = 0
		}
		faults = append(faults, f)
	}
	return faults
}

func choose[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// inflictAll keeps to the schedule, whether or not the cluster has recovered from the last fault.
func (s *soak) inflictAll(ctx context.Context) error {
	for _, f := range s.draw(s.Info.Nodes, s.Lab.SiteNames()) {
		if err := errors.Join(s.sleepUntil(ctx, f.At), s.nobodyCrashed()); err != nil {
			return err
		}
		s.say("%v", f)
		f.At = s.Elapsed()
		end, err := s.inflict(ctx, f)
		if err == nil {
			err = errors.Join(s.sleepUntil(ctx, s.Elapsed()+f.Length), end())
		}
		if err != nil {
			return fmt.Errorf("%v: %w", f, err)
		}
		s.ended(f)
	}
	return nil
}

func (s *soak) ended(f Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.Length = s.Elapsed() - f.At
	s.result.Faults = append(s.result.Faults, Blamed{Fault: f})
}

// inflict puts a fault in force, until end is called.
func (s *soak) inflict(ctx context.Context, f Fault) (end func() error, err error) {
	start := func() error { return s.Lab.Start(f.Target) }
	switch {
	case f.Kind == Crash:
		return start, s.Lab.Kill(f.Target)
	case f.Kind == Restart:
		return start, s.Lab.Stop(f.Target)
	case f.Kind == Pause:
		return func() error { return s.Lab.Resume(f.Target) }, s.Lab.Pause(f.Target)
	case f.Kind == SlowDisk:
		mend, err := s.Lab.Tamper(ctx, f.Target, lab.SyncCalls, lab.Delay(f.SyncDelay))
		return func() error { mend(); return nil }, err
	case f.Other == "":
		return s.Lab.Heal, s.Lab.Cut(f.Target)
	}
	return s.Lab.Heal, s.Lab.CutLink(f.Target, f.Other, f.OneWay)
}
