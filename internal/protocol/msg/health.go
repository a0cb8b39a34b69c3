package msg

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/clustertime"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// MaxUnreached bounds a Health's list of peers.
const MaxUnreached = 1024

// maxBuilds bounds the versions that a Health tells apart.
const maxBuilds = 16

// Health is what only a process knows of itself. No decision's safety rests on it. A store or
// a member sends it to every member, and a member sends its Clock to every store.
// A router's goes in its Traffic. So does a gateway's, and is summed.
type Health struct {
	// Processes is 1, or the number summed. Ready counts the gateways whose /readyz passes, or is 1 for a router that is of use.
	Processes, Ready int
	// ReloadFailed counts the processes that have refused the files on their disks.
	ReloadFailed int
	// Expires is when the first certificate in use runs out, in Unix seconds.
	Expires int64
	// Started is in Unix nanoseconds, and tells two processes of one name apart.
	Started int64
	// Unreached lists the stores to which none of the processes has a connection.
	// A member lists such members too, which one of the last release passes over.
	// It is empty for those that send through routers.
	Unreached []cell.NodeID
	// Overrides has the flags with which the process departs from its configuration.
	Overrides string
	Rollout   Rollout
	Builds    []Build
	// Stalls has a store's longest, up to MaxStalls.
	Stalls []Stall
	// Traces has the cells of which a store's folder may have any rows. Only a store of a cluster with regions says.
	Traces *cell.Set
	// FailingTimers has the cells, among a store's homes, with a timer that fails each time that it is fired.
	FailingTimers []cell.ID
	// Supports is the latest version that all the processes can run, and Version the latest that all know the cluster to have.
	Supports, Version version.Version
	// Outdated names up to MaxRolloutNames gateways that support less than the node to which they report.
	Outdated []string
	Clock    clustertime.Reading
	// History is a store's.
	History HistoryHealth
	// Barred has up to MaxBarred of the requests that gateways refuse, since their Parse or Render has run away.
	Barred []quarantine.Verdict
	// ArchiveKeys has the ids of the last MaxArchiveKeys of a store's or a member's, in order. A member tells a store of those that all have.
	ArchiveKeys []uint64
}

// MaxStalls and MaxBarred bound a Health's lists of those.
const MaxStalls, MaxBarred = 8, 4

// MaxArchiveKeys bounds a Health's list of those.
const MaxArchiveKeys = 32

// Stall is a cell that serves, and has taken none of another's messages for a time.
type Stall struct {
	From, To cell.ID
	For      time.Duration
}

// Build counts the processes that run one version of the program.
type Build struct {
	Version   string
	Processes int
}

func addBuilds(a, b []Build) []Build {
	sum := slices.Clone(a)
	for _, build := range b {
		if i := slices.IndexFunc(sum, func(known Build) bool { return known.Version == build.Version }); i >= 0 {
			sum[i].Processes += build.Processes
		} else if len(sum) < maxBuilds {
			sum = append(sum, build)
		}
	}
	return sum
}

// Plus sums the health of two sets of gateways.
func (h Health) Plus(o Health) Health {
	switch {
	case h.Processes == 0:
		return o
	case o.Processes == 0:
		return h
	}
	outdated := slices.Concat(h.Outdated, o.Outdated)
	slices.Sort(outdated)
	barred := slices.Concat(h.Barred, o.Barred)
	return Health{
		Barred:    barred[:min(len(barred), MaxBarred)],
		Processes: h.Processes + o.Processes, Ready: h.Ready + o.Ready, ReloadFailed: h.ReloadFailed + o.ReloadFailed,
		Rollout:  h.Rollout.Plus(o.Rollout),
		Builds:   addBuilds(h.Builds, o.Builds),
		Supports: min(h.Supports, o.Supports), Version: min(h.Version, o.Version),
		Outdated:  outdated[:min(len(outdated), MaxRolloutNames)],
		Expires:   min(h.Expires, o.Expires),
		Unreached: slices.DeleteFunc(slices.Clone(h.Unreached), func(id cell.NodeID) bool { return !slices.Contains(o.Unreached, id) }),
	}
}

func (*Health) kind() kind { return kindHealth }

func (h *Health) code(c *codec.Coder) { codeHealth(c, h) }

func codeHealth(c *codec.Coder, h *Health) {
	codec.Int(c, &h.Processes)
	codec.Int(c, &h.Ready)
	codec.Int(c, &h.ReloadFailed)
	codec.Int(c, &h.Expires)
	codec.Int(c, &h.Started)
	codec.Slice(c, &h.Unreached, MaxUnreached, codec.Uint[cell.NodeID])
	codec.String(c, &h.Overrides)
	codec.Struct(c, &h.Rollout, codeRollout)
	codec.Slice(c, &h.Builds, maxBuilds, func(c *codec.Coder, b *Build) {
		codec.String(c, &b.Version)
		codec.Int(c, &b.Processes)
	})
	codec.Slice(c, &h.Stalls, MaxStalls, func(c *codec.Coder, s *Stall) {
		codec.Uint(c, &s.From)
		codec.Uint(c, &s.To)
		codec.Int(c, &s.For)
	})
	codec.Optional(c, &h.Traces, cell.CodeSet)
	codec.Slice(c, &h.FailingTimers, cell.Count, codec.Uint[cell.ID])
	codec.Uint(c, &h.Supports)
	codec.Uint(c, &h.Version)
	codec.Slice(c, &h.Outdated, MaxRolloutNames, codec.String)
	codec.Struct(c, &h.Clock, clustertime.CodeReading)
	codec.Struct(c, &h.History, codeHistoryHealth)
	codec.Slice(c, &h.Barred, MaxBarred, quarantine.CodeVerdict)
	codec.Slice(c, &h.ArchiveKeys, MaxArchiveKeys, codec.Uint[uint64])
}
